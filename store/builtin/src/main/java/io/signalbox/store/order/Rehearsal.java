package io.signalbox.store.order;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Disk;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Mark;
import io.signalbox.runtime.Release;
import io.signalbox.store.disk.WriteAheadLog;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Planner;
import io.signalbox.store.layout.ReplicaSets;
import io.signalbox.store.protocol.BundleWriter;
import io.signalbox.store.protocol.ClientHandle;
import io.signalbox.store.protocol.EncodedTransaction;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.LogUpdate;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.OrderMessage;
import io.signalbox.store.protocol.OrderedBundle;
import io.signalbox.store.protocol.PeerSender;
import io.signalbox.store.protocol.Report;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.SectionId;
import io.signalbox.store.protocol.StoreTuning;
import io.signalbox.store.protocol.TransactionHeaders;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Runs three imaginary nodes' order logs through an election and some commits. A JVM loads and
 * links code when it first runs it, and the leader's takes a busy machine longer than the election
 * itself. A follower would otherwise do that when it is elected, while every commit waits.
 */
public final class Rehearsal {
  /** Enough for an election, and then for the {@link Rebalancer} to make a plan. */
  private static final int TICKS = 80;

  private static final int NODES = 3;
  private static final long CLIENT = 1;

  private final Layout layout =
      Planner.first(
          IntStream.range(0, NODES)
              .mapToObj(id -> new Member(id, new Address("nowhere", id), "", true, false))
              .toList(),
          NODES,
          1);
  private final KeyHasher hasher = new KeyHasher(1, layout);
  private final Stage stage = new Stage();
  private final List<Actor> actors = IntStream.range(0, NODES).mapToObj(Actor::new).toList();
  private long orderedBundles;

  private Rehearsal() {}

  /** It touches nothing outside itself, so any thread may run it. Tells how much was ordered. */
  public static long run() {
    return new Rehearsal().play();
  }

  private long play() {
    actors.forEach(it -> it.node.start(true));
    for (int tick = 1; tick <= TICKS; tick++) {
      stage.tick();
      Map<Integer, Report> reports = new TreeMap<>();
      actors.forEach(it -> reports.put(it.id, it.report()));
      GossipView view = new GossipView(layout, reports, 0, List.of(), List.of());
      actors.forEach(it -> it.node.onView(view));
      if (view.leader().orElse(null) instanceof Integer leader) {
        actors.get(leader).node.order(stage, order(tick, view.leadersLog().term()), 1, 0);
        var held = new OrderMessage.Held(0, List.of(new SectionId(CLIENT, tick, 0, 0)));
        actors.forEach(it -> it.node.sendToLeader(leader, held));
      }
    }
    return orderedBundles;
  }

  private Message.Order order(long sequence, int term) {
    Key key = new Key(new byte[] {1});
    var transaction =
        new Transaction(
            Rounds.version(actors.getFirst().order.lastRound()),
            List.of(key),
            List.of(),
            List.of(new Mutation.Count(key, 1)),
            1);
    BundleWriter bundle = new BundleWriter(new ReplicaSets(layout));
    bundle.add(
        new EncodedTransaction(transaction, hasher),
        Optional.of(new TransactionHeaders.Predecessor(sequence - 1, 0))
            .filter(_ -> sequence % 2 == 0));
    return new Message.Order(
        CLIENT,
        sequence,
        term,
        layout.epoch(),
        TICKS,
        0,
        List.of(sequence - 1),
        List.of(new OrderedBundle.SectionName(0, 0)),
        bundle.headers());
  }

  /** One node, and the rest of that node as its order log sees it. */
  private final class Actor implements PeerSender, OrderNode.Listener {
    final int id;
    final OrderNode node;
    Report.Order order = Report.Order.NONE;

    Actor(int id) {
      this.id = id;
      StoreTuning tuning = StoreTuning.small(1 << 4, 1 << 20, 0);
      var context =
          new NodeContext(id, layout, hasher, tuning, stage, stage, this, new SplittableRandom(id));
      this.node =
          new OrderNode(
              context, new WriteAheadLog.Loops(stage, stage, stage, stage), Mark.inHeap(), this);
    }

    Report report() {
      long round = order.lastRound();
      List<Long> rounds = Collections.nCopies(layout.partitions(), 0L);
      var data = new Report.Data("", round, round, 0, 0, 0, false, false, rounds, rounds);
      Member self = layout.members().get(id);
      return new Report(
          1, self, Release.CURRENT, 0, 0, layout.epoch(), "", layout.ids(), 0, order, data);
    }

    @Override
    public void send(int peer, Message message) {
      actors.get(peer).node.receive(id, (Message.Stamped) Message.CODEC.decode(message.encode()));
    }

    @Override
    public boolean isWritable(int peer) {
      return true;
    }

    @Override
    public void onLogUpdate(LogUpdate update) {
      update.entries().forEach(entry -> orderedBundles += entry.bundles().size());
    }

    @Override
    public void onReport(Report.Order report, Layout committedLayout) {
      order = report;
    }

    @Override
    public void onElected(int term) {}
  }

  /**
   * One loop for all, whose every timer takes a tick, and a disk and a client that keep nothing.
   */
  private static final class Stage implements Loop, ClientHandle, Disk, Disk.File {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<Runnable> timers = new ArrayList<>();
    private long nowNanos;

    void tick() {
      nowNanos += OrderNode.TICK.toNanos();
      tasks.addAll(timers);
      timers.clear();
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      timers.add(task);
      return () -> timers.remove(task);
    }

    @Override
    public long nowNanos() {
      return nowNanos;
    }

    @Override
    public void send(Message.ToClient message) {}

    @Override
    public void settle(int cost) {}

    @Override
    public List<String> list() {
      return List.of();
    }

    @Override
    public File open(String name) {
      return this;
    }

    @Override
    public File create(String name) {
      return this;
    }

    @Override
    public void rename(String from, String to) {}

    @Override
    public void delete(String name) {}

    @Override
    public void note(long number) {}

    @Override
    public void clearNote() {}

    @Override
    public long lastNote() {
      return 0;
    }

    @Override
    public long freeBytes() {
      return Long.MAX_VALUE;
    }

    @Override
    public long size() {
      return 0;
    }

    @Override
    public ByteBuffer read(long offset, int length) {
      return ByteBuffer.allocate(length);
    }

    @Override
    public void append(ByteBuffer... parts) {}

    @Override
    public void truncate(long size) {}

    @Override
    public void rewind() {}

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
