package io.signalbox.simulator;

import static io.signalbox.runtime.Invariant.check;

import com.sun.management.ThreadMXBean;
import io.signalbox.fakes.Simulation;
import io.signalbox.history.ClientKind;
import io.signalbox.history.Event;
import io.signalbox.history.Frames;
import io.signalbox.history.Reply;
import io.signalbox.history.Request;
import io.signalbox.history.Step;
import io.signalbox.history.load.Client;
import io.signalbox.history.load.Load;
import io.signalbox.history.load.WireClient;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.wire.OpCode;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.zookeeper.proto.ConnectResponse;

/**
 * One attack on a fresh simulated cluster. It throws if a node throws, spins or allocates out of
 * all proportion to what the attacker sent and got, or if a bystander's session notices anything.
 */
final class Siege {
  private static final long MAX_TASKS = 500_000;
  private static final long FREE_BYTES = 32 << 20;

  /** A value is copied at each hop, and a path is in some ten keys. */
  private static final long MAX_BYTES_PER_BYTE = 400;

  private static final Duration WAIT = Duration.ofMillis(10);
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final String KEPT = "/a-name-that-no-fuzzer-guesses";

  private final Port port;
  private final World world = World.of(new Simulation(1), Shape.quiet());
  private final Cluster cluster = new Cluster(world);
  private final Loop loop = world.simulation().newProcess().newLoop();
  private final Network network = world.network().host("attacker");
  private final List<Link> links = new ArrayList<>();
  private final Map<Long, Long> numbers = new HashMap<>();
  private byte[] password = Attack.PASSWORD;
  private long trafficBytes;

  private Siege(Port port) {
    this.port = port;
  }

  /** Returns how many bytes went to and from the port. */
  static long lay(Port port, byte[] input) {
    Cost cost = new Siege(port).attack(input);
    if (!cost.isBounded()) {
      // The first run to need a class also pays for loading it. The second is otherwise the same.
      cost = new Siege(port).attack(input);
    }
    check(cost.isBounded(), "allocation is bounded, but the attack had a " + cost);
    return cost.trafficBytes();
  }

  private record Cost(long trafficBytes, long allocatedBytes) {
    boolean isBounded() {
      return allocatedBytes <= FREE_BYTES + MAX_BYTES_PER_BYTE * trafficBytes;
    }
  }

  private Cost attack(byte[] input) {
    Bystander bystander = new Bystander();
    bystander.settleIn();
    spy();

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedBefore = threads.getCurrentThreadAllocatedBytes();
    Attack.read(input).forEach(this::strike);
    run(() -> false, WAIT.multipliedBy(5));
    bystander.checkUnharmed();
    links.forEach(Link::close);
    run(() -> false, WAIT);
    return new Cost(trafficBytes, threads.getCurrentThreadAllocatedBytes() - allocatedBefore);
  }

  /** Finds out what the placeholders stand for. The session is one of the attacker's own. */
  private void spy() {
    List<ConnectResponse> welcomes = new ArrayList<>();
    Link link =
        network.connect(
            loop,
            cluster.servers().getFirst(),
            Frames.MAX_BYTES,
            new Link.Receiver() {
              @Override
              public void onFrame(ByteBuffer frame) {
                welcomes.add(Frames.welcome(Frames.copy(frame)));
              }

              @Override
              public void onClosed() {}
            });
    link.send(ByteBuffer.wrap(new ClientPort().greeting()));
    check(run(() -> !welcomes.isEmpty(), PATIENCE), "the attacker gets a session");
    link.close();
    numbers.put(Attack.SESSION, welcomes.getFirst().getSessionId());
    password = welcomes.getFirst().getPasswd();
    cluster
        .backend()
        .connect("attacker", loop)
        .freshVersion(version -> numbers.put(Attack.VERSION, version.orElseThrow()));
    check(run(() -> numbers.containsKey(Attack.VERSION), PATIENCE), "the store answers");
  }

  private void strike(Attack.Blow blow) {
    Attack.Move move = blow.move();
    if (links.isEmpty() || move == Attack.Move.GREET || move == Attack.Move.BARGE_IN) {
      links.add(network.connect(loop, port.address(), Integer.MAX_VALUE, new Sink()));
      if (move != Attack.Move.BARGE_IN) {
        send(port.greeting());
      }
    } else if (move == Attack.Move.WAIT) {
      run(() -> false, WAIT);
    }
    send(blow.frame());
  }

  private void send(byte[] frame) {
    ByteBuffer aimed = Attack.aim(frame, numbers, password);
    trafficBytes += aimed.remaining();
    links.getLast().send(aimed);
  }

  private boolean run(BooleanSupplier condition, Duration limit) {
    return cluster.runUntil(
        () -> {
          check(world.simulation().taskCount() < MAX_TASKS, "no node spins");
          return condition.getAsBoolean();
        },
        limit);
  }

  private final class Sink implements Link.Receiver {
    @Override
    public void onFrame(ByteBuffer frame) {
      trafficBytes += frame.remaining();
    }

    @Override
    public void onClosed() {}
  }

  /** A session on the attacked server, with an ephemeral node and a watch. */
  private final class Bystander implements Client.Owner {
    private final Client client =
        new WireClient(
            loop,
            world.network().host(Cluster.CLIENTS),
            new Load(cluster.servers(), "/", 1, 1, Duration.ofSeconds(10), Duration.ZERO),
            ClientKind.JAVA,
            world.dice().random(),
            this);

    private final List<Event> events = new ArrayList<>();
    private boolean connected;

    void settleIn() {
      check(run(() -> connected, PATIENCE), "the bystander connects");
      ask(Step.create(KEPT, "mine", Step.EPHEMERAL));
      ask(Step.read(OpCode.GET_DATA, KEPT, true));
    }

    void checkUnharmed() {
      check(events.isEmpty(), "the bystander's watch has not fired");
      ask(Step.setData(KEPT, "still mine", 0));
      check(events.size() == 1, "the bystander's watch fires");
    }

    private void ask(Step step) {
      List<Reply> replies = new ArrayList<>();
      client.send(Request.of(step), replies::add);
      check(run(() -> !replies.isEmpty(), PATIENCE), "the bystander is answered");
      check(replies.getFirst().isOk(), "the bystander's " + step + " succeeds");
    }

    @Override
    public void onConnected() {
      connected = true;
    }

    @Override
    public void onDisconnected() {
      check(false, "the bystander stays connected");
    }

    @Override
    public void onEvent(Event event) {
      events.add(event);
    }

    @Override
    public void onEnded() {}
  }
}
