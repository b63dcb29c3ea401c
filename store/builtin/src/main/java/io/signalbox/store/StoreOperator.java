package io.signalbox.store;

import io.signalbox.contract.NodeSpeed;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.runtime.Release;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Planner;
import io.signalbox.store.protocol.Capacities;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Report;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends an operator's requests to a store's nodes. Each call goes to the seeds and to every member
 * that they name, must be made on the loop, and calls back there with what those that answered have
 * said.
 */
public final class StoreOperator {
  private static final Logger LOG = LoggerFactory.getLogger(StoreOperator.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long PROMPT_MICROS = 10_000;
  private static final int MAX_STATUS_BYTES = 1 << 20;

  private final Loop loop;
  private final Network network;
  private final String cluster;
  private final List<Address> seeds;
  private final Supplier<List<Address>> latestSeeds;

  /**
   * Those of the last answer. They are asked if no seed answers, since all may have been replaced.
   */
  private List<Member> members = List.of();

  public StoreOperator(Loop loop, Network network, String cluster, List<Address> seeds) {
    this(loop, network, cluster, seeds, List::of);
  }

  /**
   * @param latestSeeds where else to look if no seed answers. It must not block
   */
  public StoreOperator(
      Loop loop,
      Network network,
      String cluster,
      List<Address> seeds,
      Supplier<List<Address>> latestSeeds) {
    this.latestSeeds = latestSeeds;
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
    this.seeds = seeds;
  }

  public Loop loop() {
    return loop;
  }

  public void status(Consumer<StoreStatus> done) {
    new Asking(this, new Message.AskStatus(), done).begin();
  }

  /**
   * Tells how quick each node is that answers. If one is slow to, all are asked again and the
   * quicker answers count, so that one busy moment does not pass for a slow link.
   */
  public void examine(Consumer<List<NodeSpeed>> done) {
    Map<Address, Long> answerMicros = new HashMap<>();
    examine(
        answerMicros,
        first -> {
          if (first.stream().allMatch(it -> it.answerMicros() < PROMPT_MICROS)) {
            done.accept(first);
          } else {
            examine(answerMicros, done);
          }
        });
  }

  private void examine(Map<Address, Long> answerMicros, Consumer<List<NodeSpeed>> done) {
    List<NodeSpeed> nodes = new ArrayList<>();
    Asking asking = new Asking(this, new Message.AskStatus(), _ -> done.accept(nodes));
    asking.timer =
        (report, micros) ->
            nodes.add(
                new NodeSpeed(
                    report.self().address().toString(),
                    Math.max(report.order().syncMicros(), report.data().syncMicros()),
                    answerMicros.merge(report.self().address(), micros, Math::min),
                    report.roundTripMicros()));
    asking.begin();
  }

  /**
   * Tells every node that is waiting for a peer to make do with those that have answered it.
   * Acknowledged transactions that only the others held are lost.
   */
  public void forceRejoin(Consumer<StoreStatus> done) {
    new Asking(this, new Message.ForceRejoin(), done).begin();
  }

  /**
   * Asks for a node to be drained and then removed. Ask again until the layout shows it as leaving,
   * since a leader may be lost first. {@link Capacities#objectionToRemoving} tells if it never
   * will.
   */
  public void remove(int node, Consumer<StoreStatus> done) {
    new Asking(this, new Message.Remove(node), done).begin();
  }

  /**
   * Asks for the store to use a newer format, for good. Ask again until the layout shows it, since
   * a leader may be lost first. {@link GossipView#obstaclesTo} tells if it never will.
   */
  public void raiseFormat(int format, Consumer<StoreStatus> done) {
    new Asking(this, new Message.RaiseFormat(format), done).begin();
  }

  /**
   * Asks for the store to keep so many copies. Ask again until the layout shows it, since a leader
   * may be lost first. {@link GossipView#objectionToCopies} tells if it never will.
   */
  public void setCopies(int copies, Consumer<StoreStatus> done) {
    new Asking(this, new Message.SetCopies(copies), done).begin();
  }

  /** The same for the voters: see {@link Planner#objectionToVoters}. */
  public void setVoters(int voters, Consumer<StoreStatus> done) {
    new Asking(this, new Message.SetVoters(voters), done).begin();
  }

  /** One request, on its way to all the nodes. */
  private static final class Asking {
    private final StoreOperator operator;
    private final Message.FromOperator request;
    private final Consumer<StoreStatus> done;
    private final Set<Address> asked = new HashSet<>();
    private final List<Message.Status> answers = new ArrayList<>();
    private final List<Message.Capacity> capacities = new ArrayList<>();

    /** Those whose links are still open. */
    private final Set<Address> open = new HashSet<>();

    /** Those that neither answered in time nor refused. */
    private final Set<Address> unheard = new HashSet<>();

    /** Hears how many microseconds each node took to answer, once however many names it has. */
    private ObjLongConsumer<Report> timer = (_, _) -> {};

    Asking(StoreOperator operator, Message.FromOperator request, Consumer<StoreStatus> done) {
      this.operator = operator;
      this.request = request;
      this.done = done;
    }

    void begin() {
      operator.seeds.forEach(this::ask);
    }

    private void ask(Address address) {
      if (!asked.add(address)) {
        return;
      }
      open.add(address);
      long askedNanos = operator.loop.nowNanos();
      Link.Receiver receiver =
          new Link.Receiver() {
            @Override
            public void onFrame(ByteBuffer frame) {
              Message.Incompatible.in(frame)
                  .ifPresentOrElse(
                      it ->
                          Release.CURRENT
                              .objectionTo("the store at " + address, it.format())
                              .ifPresent(LOG::warn),
                      () -> onAnswer(frame, askedNanos));
            }

            @Override
            public void onUnreachable() {
              unheard.add(address);
            }

            @Override
            public void onClosed() {
              open.remove(address);
              if (open.isEmpty() && answers.stream().allMatch(it -> it.layout().isEmpty())) {
                operator.members.forEach(member -> ask(member.address()));
                operator.latestSeeds.get().forEach(Asking.this::ask);
              }
              if (open.isEmpty()) {
                finish();
              }
            }
          };
      Link link = operator.network.connect(operator.loop, address, MAX_STATUS_BYTES, receiver);
      link.send(Message.Hello.fromOutside(Message.Role.OPERATOR, operator.cluster).encode());
      link.send(request.encode());
      operator.loop.schedule(
          TIMEOUT,
          () -> {
            if (open.contains(address)) {
              unheard.add(address);
              link.close();
            }
          });
    }

    private void onAnswer(ByteBuffer frame, long askedNanos) {
      try {
        Message message = Message.CODEC.decode(frame);
        if (message instanceof Message.Capacity capacity) {
          capacities.add(capacity);
        } else if (message instanceof Message.Status status) {
          if (answers.stream().noneMatch(it -> it.report().self().equals(status.report().self()))) {
            timer.accept(status.report(), (operator.loop.nowNanos() - askedNanos) / 1000);
          }
          answers.add(status);
          status.layout().stream()
              .flatMap(layout -> layout.members().stream())
              .filter(member -> member.id() != status.report().self().id())
              .forEach(member -> ask(member.address()));
        }
      } catch (IllegalArgumentException | BufferUnderflowException _) {
        // It is no store node, and is shown as one that did not answer.
      }
    }

    /** The store is the one that most of those who answer belong to. */
    private void finish() {
      List<Message.Status> members =
          answers.stream().filter(it -> it.layout().isPresent()).toList();
      List<Long> ids = members.stream().map(it -> it.report().clusterId()).toList();
      long clusterId =
          ids.stream()
              .max(Comparator.comparingInt(id -> Collections.frequency(ids, id)))
              .orElse(0L);
      Optional<Layout> layout =
          members.stream()
              .filter(it -> it.report().clusterId() == clusterId)
              .flatMap(it -> it.layout().stream())
              .max(Comparator.comparingLong(Layout::epoch));
      layout.ifPresent(it -> operator.members = it.members());
      done.accept(
          new StoreStatus(
              clusterId,
              layout,
              operator.seeds,
              answers.stream().map(Message.Status::report).toList(),
              capacities,
              Set.copyOf(unheard)));
    }
  }
}
