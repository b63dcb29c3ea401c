package io.signalbox.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.access.Progress;
import io.signalbox.data.cutover.Notes;
import io.signalbox.data.cutover.Plan;
import io.signalbox.data.item.Item;
import io.signalbox.data.standby.PrimaryDownCheck;
import io.signalbox.data.standby.Promotion;
import io.signalbox.data.standby.Standby;
import io.signalbox.fakes.ModelStore;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.recovery.CounterJump;
import io.signalbox.server.recovery.TransferFailure;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * A primary and its standby, a round trip of 80 ms apart. The standby's process runs only when it
 * is told.
 */
final class Regions implements Standby.Host, Notes {
  static final long LEAD = 4_600_000;
  static final Runnable KILL =
      () -> {
        throw new Killed();
      };

  final Rig primary;
  final Rig second;
  final List<String> warnings = new ArrayList<>();
  final List<RuntimeException> thrownInPrimary = new ArrayList<>();
  final InstantSource clock;
  long maxBacklogBytes = 100 << 20;
  int bases;
  Duration nearDelay = Duration.ZERO;
  Duration copyDelay = Duration.ZERO;

  /** What the notes of earlier restores ask for. */
  CounterJump noted = CounterJump.NONE;

  boolean mayDiffer;
  Standby standby;

  /** How many more answers the commands await before the one that is waiting is killed. */
  int lifeLeft = Integer.MAX_VALUE;

  /** A command has been killed. What it had sent may still arrive. */
  static final class Killed extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  Regions(long seed) {
    this(new Rig(seed, 2, ServerSettings.DEFAULTS));
  }

  Regions(Rig primary) {
    this(primary, primary.neighbour());
  }

  Regions(Rig primary, Rig second) {
    this.primary = primary;
    this.second = second;
    this.clock = () -> Instant.ofEpochMilli(primary.now().toMillis());
  }

  /** In place of any earlier process. */
  Regions start() {
    standby = new Standby(far(), near(), near(), "there", clock, primary.simulation.random(), this);
    standby.start();
    return this;
  }

  Regions catchUp() {
    primary.runFor(Duration.ofMillis(2));
    // Long enough for it to have asked about new owners.
    for (long until = clock.millis() + 500; standby.end().millis() < until; ) {
      assertThat(standby.step()).isEmpty();
    }
    return this;
  }

  Optional<Standby.End> stepPastFailures() {
    try {
      return standby.step();
    } catch (TransferFailure _) {
      return Optional.empty();
    }
  }

  Promotion promotion() {
    return new Promotion(near(), this, clock, primary.simulation.random(), this);
  }

  /**
   * The primary's servers are left running after they have thrown, to show that they do nothing.
   */
  Promotion.Result promote() {
    return promote("", () -> {});
  }

  /** The same, with something that happens whenever it tells of a stage. */
  Promotion.Result promote(String stage, Runnable event) {
    expectStop(0);
    expectStop(1);
    return new Promotion(
            near(),
            this,
            clock,
            primary.simulation.random(),
            told -> {
              if (told.stage().startsWith(stage)) {
                event.run();
              }
            })
        .afterStopping(far());
  }

  /** Lets the standby's process run through whatever failures for so long. */
  void outlast(Duration time) {
    for (long until = clock.millis() + time.toMillis(); clock.millis() < until; ) {
      assertThat(stepPastFailures()).isEmpty();
    }
  }

  /** Leaves the standby's store as release 0.4 would have. */
  void forgetStanding() {
    second.runFor(Duration.ofSeconds(1));
    Key key = new Key("Gstandby\0c".getBytes(StandardCharsets.UTF_8));
    write(near(), List.of(new Mutation.Clear(key)));
  }

  static void write(BlockingStore store, List<Mutation> mutations) {
    var write = new Transaction(0, List.of(), List.of(), mutations, 1, true, false, false);
    assertThat(store.<Outcome>await(store.begin((handle, done) -> handle.commit(write, done))))
        .isInstanceOf(Outcome.Committed.class);
  }

  /** A promotion by the operator's word, which listens for some steps of a standby. */
  Promotion.Result force(Duration downFor) {
    return promotion().afterLosing(downFor, briefSilence(near()));
  }

  PrimaryDownCheck briefSilence(BlockingStore store) {
    return new PrimaryDownCheck(store, clock, Duration.ofMillis(500), () -> false);
  }

  void expectStop(int server) {
    primary.server(server).process().onThrow(thrownInPrimary::add);
    primary.server(server).cleaner().onThrow(thrownInPrimary::add);
  }

  BlockingStore far() {
    return far(Duration.ofMillis(40));
  }

  BlockingStore far(Duration delay) {
    return store(primary, delay);
  }

  BlockingStore near() {
    return store(second, nearDelay);
  }

  /** Whether the second cluster gives a session to a client on this host. */
  boolean admits(String host) {
    Client client = new Client(second, 10_000);
    client.host = host;
    client.beginToConnect(0);
    second.runFor(Duration.ofMillis(500));
    return client.wasAnswered();
  }

  /** All of every node, with counters as they would be without a standby's lead. */
  static Map<String, String> tree(Rig rig) {
    Map<String, String> tree = new TreeMap<>();
    ChangeStreamTest.blockingStore(rig, rig.clientLoop)
        .forEachNode(
            it ->
                tree.put(
                    it.path(),
                    List.of(
                            Arrays.hashCode(it.data()),
                            it.acl(),
                            it.owner(),
                            it.lifespan(),
                            it.czxid(),
                            it.mzxid(),
                            it.pzxid(),
                            it.ctime(),
                            it.mtime(),
                            it.version(),
                            it.aversion(),
                            it.childrenCreated() % LEAD,
                            it.children())
                        .toString()));
    return tree;
  }

  private BlockingStore store(Rig rig, Duration delay) {
    ModelStore.Handle handle = rig.store.connect(rig.clientLoop);
    handle.setExtraDelay(delay);
    return new BlockingStore(
        rig.clientLoop,
        handle,
        new BlockingStore.Waiter() {
          @Override
          public <T> T await(Supplier<CompletableFuture<T>> start) {
            CompletableFuture<T> outcome = start.get();
            if (lifeLeft-- == 0) {
              lifeLeft = Integer.MAX_VALUE;
              rig.runFor(
                  Duration.ofNanos(
                      rig.simulation.random().nextLong(1 + delay.toNanos() * 6 + 5_000_000)));
              outcome.cancel(false);
              throw new Killed();
            }
            return ChangeStreamTest.await(rig, outcome);
          }
        });
  }

  @Override
  public Standby.Overflow newOverflow() {
    Queue<byte[]> items = new ArrayDeque<>();
    return new Standby.Overflow() {
      @Override
      public boolean offer(byte[] item) {
        return items.add(item);
      }

      @Override
      public Optional<byte[]> poll() {
        return Optional.ofNullable(items.poll());
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Standby.Base copyBase(LongConsumer passed) {
    Copy copy = new Copy(primary, passed, copyDelay);
    long zxid = ChangeStreamTest.await(primary, copy.zxid);
    bases++;
    return new Standby.Base() {
      @Override
      public long zxid() {
        return zxid;
      }

      @Override
      public Iterator<Item> iterator() {
        return copy.items.values().iterator();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public long maxBacklogBytes() {
    return maxBacklogBytes;
  }

  @Override
  public void accept(Progress progress) {}

  @Override
  public void say(String news) {}

  @Override
  public void warn(String warning) {
    assertThat(mayDiffer || !warning.contains("does not follow")).as(warning).isTrue();
    warnings.add(warning);
  }

  @Override
  public CounterJump clearing(CounterJump alone, Plan.Copy copy, Instant now) {
    return alone.atLeast(noted);
  }
}
