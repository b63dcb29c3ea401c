package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.LatencyModel.Latencies;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.Client.Frame;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.wireclient.Op;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sessions with backlogs share busy nodes and queues, whose owners are killed, paused and replaced.
 * All their frames must fit one history. {@code -Dbacklogs.seeds=N} runs more seeds.
 */
class MixedBacklogTest {
  /** These have the clients. The other servers are only owners. */
  private static final int FRONT_SERVERS = 2;

  private static final int OWNERS = 3;
  private static final int SESSIONS = 8;
  private static final int NODES = 24;
  private static final int QUEUES = 3;

  /** One server may hear of a commit long before another does. */
  private static final Latencies UNEVEN = new Latencies(ofMillis(4), ofMillis(6), ofMillis(15), 1);

  private enum Kind {
    SET,
    ADD,
    GET,
    WATCH,
    LIST
  }

  private static final List<Kind> MIX =
      List.of(
          Kind.SET,
          Kind.SET,
          Kind.SET,
          Kind.SET,
          Kind.ADD,
          Kind.GET,
          Kind.GET,
          Kind.GET,
          Kind.WATCH,
          Kind.WATCH,
          Kind.LIST);

  /**
   * @param floor the highest zxid that any client had seen when it was sent
   */
  private record Sent(int xid, Kind kind, String path, String text, long floor) {}

  private record Answered(Sent sent, Frame reply) {}

  private final Map<String, NavigableMap<Long, String>> history = new HashMap<>();
  private Random random;
  private Rig rig;
  private long highestZxid;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("backlogs.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyCallTakesEffectOnceInItsOrderAndSeesAllBeforeIt(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    boolean isPushed = seed % 2 == 0;
    rig =
        isPushed
            ? new Rig(seed, FRONT_SERVERS + OWNERS, ServerSettings.DEFAULTS, UNEVEN)
            : new Rig(seed, FRONT_SERVERS + OWNERS);
    Client setUp = rig.connect(0);
    IntStream.range(0, NODES).forEach(i -> setUp.must(create("/n" + i, PERSISTENT)));
    IntStream.range(0, QUEUES).forEach(i -> setUp.must(create("/q" + i, PERSISTENT)));
    List<Caller> callers = IntStream.range(0, SESSIONS).mapToObj(Caller::new).toList();
    if (!isPushed) {
      rig.store.setMaxDelay(ofMillis(seed % 4 == 1 ? 2 : 8));
      rig.store.setProbabilityOfEveryFault(0.003);
      rig.server(0).handles().forEach(it -> it.setExtraDelay(ofMillis(seed % 3 * 8)));
    }
    int[] owners = IntStream.range(FRONT_SERVERS, FRONT_SERVERS + OWNERS).toArray();

    for (int fault = 0; fault < 8; fault++) {
      int victim = random.nextInt(OWNERS);
      run(callers, 500);
      rig.server(owners[victim]).pause();
      run(callers, random.nextInt(900));
      if (random.nextBoolean()) {
        rig.server(owners[victim]).resume();
      } else {
        rig.server(owners[victim]).kill();
        owners[victim] = rig.startServer();
      }
    }
    rig.await(() -> callers.stream().allMatch(Caller::hasAllAnswers));

    rig.store.setProbabilityOfEveryFault(0);
    checkWrites(callers, setUp);
    callers.forEach(Caller::checkReadsAndEvents);
    assertThat(rig.count("batches.forwarded")).isGreaterThan(50);
    assertThat(callers).allMatch(it -> it.answered.size() > 30);
  }

  private void run(List<Caller> callers, int millis) {
    for (int i = 0; i < millis; i++) {
      callers.forEach(Caller::takeReplies);
      callers.forEach(Caller::sendSome);
      rig.runFor(ofMillis(1));
    }
  }

  /** Versions and numbers leave no gap for a write that took effect twice. */
  private void checkWrites(List<Caller> callers, Client reader) {
    List<Answered> writes =
        callers.stream()
            .flatMap(it -> it.answered.stream())
            .filter(it -> it.sent.kind == Kind.SET || it.sent.kind == Kind.ADD)
            .sorted(Comparator.comparingLong(it -> it.reply.zxid()))
            .toList();
    for (Answered write : writes) {
      NavigableMap<Long, String> changes = changesOf(write.sent.path);
      if (write.sent.kind == Kind.ADD) {
        assertThat(write.reply.path()).endsWith("%010d".formatted(changes.size()));
      } else {
        assertThat(write.reply.stat().getVersion()).isEqualTo(changes.size() + 1);
      }
      assertThat(changes.put(write.reply.zxid(), write.sent.text)).isNull();
    }
    history.forEach(
        (path, changes) -> {
          var stat = reader.call(Client.exists(path, false)).stat();
          assertThat(stat.getVersion() + stat.getNumChildren()).isEqualTo(changes.size());
        });
  }

  private NavigableMap<Long, String> changesOf(String path) {
    return history.computeIfAbsent(path, _ -> new TreeMap<>());
  }

  private final class Caller {
    private final Client client;
    private final int depth;
    private final Deque<Sent> unanswered = new ArrayDeque<>();
    private final List<Answered> answered = new ArrayList<>();
    private int taken;

    Caller(int number) {
      client = rig.connect(number % FRONT_SERVERS);
      depth = List.of(3, 6, 20, 200).get(number / FRONT_SERVERS);
    }

    void sendSome() {
      for (int left = random.nextInt(4); left > 0 && unanswered.size() < depth; left--) {
        Kind kind = MIX.get(random.nextInt(MIX.size()));
        String path =
            kind == Kind.ADD || kind == Kind.LIST
                ? "/q" + random.nextInt(QUEUES)
                : "/n" + random.nextInt(1 + random.nextInt(NODES));
        String text = "" + random.nextLong();
        Op op =
            switch (kind) {
              case SET -> set(path, text);
              case ADD -> create(path + "/", SEQUENTIAL);
              case GET, WATCH -> get(path, kind == Kind.WATCH);
              case LIST -> list(path, false);
            };
        unanswered.add(new Sent(client.send(op), kind, path, text, highestZxid));
      }
    }

    void takeReplies() {
      assertThat(client.isConnected()).isTrue();
      for (; taken < client.frames.size(); taken++) {
        Frame frame = client.frames.get(taken);
        if (!frame.isEvent()) {
          Sent sent = unanswered.remove();
          assertThat(frame.xid()).isEqualTo(sent.xid);
          assertThat(frame.error()).isEqualTo(ErrorCode.OK);
          assertThat(frame.zxid()).as("a reply is fresh").isGreaterThanOrEqualTo(sent.floor);
          highestZxid = Math.max(highestZxid, frame.zxid());
          answered.add(new Answered(sent, frame));
        }
      }
    }

    boolean hasAllAnswers() {
      takeReplies();
      return unanswered.isEmpty();
    }

    void checkReadsAndEvents() {
      Map<String, Long> armedAt = new HashMap<>();
      long last = 0;
      int next = 0;
      for (Frame frame : client.frames.subList(0, taken)) {
        assertThat(frame.zxid()).as("frames are in order").isGreaterThanOrEqualTo(last);
        last = frame.zxid();
        if (frame.isEvent()) {
          String path = frame.toString().split(" ", 2)[1];
          assertThat(changesOf(path).higherKey(armedAt.remove(path))).isEqualTo(frame.zxid());
          continue;
        }
        armedAt.forEach(
            (path, zxid) ->
                assertThat(changesOf(path).subMap(zxid, false, frame.zxid(), true))
                    .as("no reply passes an event")
                    .isEmpty());
        Sent sent = answered.get(next++).sent;
        NavigableMap<Long, String> before = changesOf(sent.path).headMap(frame.zxid(), true);
        if (sent.kind == Kind.LIST) {
          assertThat(frame.children()).hasSize(before.size());
        } else if (sent.kind == Kind.GET || sent.kind == Kind.WATCH) {
          assertThat(frame.text()).isEqualTo(before.isEmpty() ? "" : before.lastEntry().getValue());
        }
        if (sent.kind == Kind.WATCH) {
          armedAt.put(sent.path, frame.zxid());
        }
      }
    }
  }
}
