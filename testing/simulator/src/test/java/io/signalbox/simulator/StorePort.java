package io.signalbox.simulator;

import static io.signalbox.simulator.Attack.Move.BARGE_IN;
import static io.signalbox.simulator.Attack.Move.WAIT;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.Transaction;
import io.signalbox.history.Frames;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Release;
import io.signalbox.store.StoreStatus;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Planner;
import io.signalbox.store.layout.ReplicaSets;
import io.signalbox.store.protocol.BundleWriter;
import io.signalbox.store.protocol.ByteWriter;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.EncodedTransaction;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.LookupFormat;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.OrderMessage;
import io.signalbox.store.protocol.OrderedBundle;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Report;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where servers, other store nodes and the operator's commands connect to a store node. */
final class StorePort implements Port {
  private static final Key KEY = new Key(Frames.bytes("!group\0key"));
  private static final Range GROUP = Range.startingWith(KEY);
  private static final Range GROUPS = Range.startingWith(new Key(Frames.bytes("!")));
  private static final long CLIENT = 5;

  /** These two suit a store that has just been founded. */
  private static final int MAX_TERM = 4;

  private static final long LAST_PERIOD = 2;

  private static final Layout LAYOUT =
      Planner.first(
          IntStream.range(0, 3)
              .mapToObj(id -> new Member(id, new Address("other-" + id, 2281), "", true, false))
              .toList(),
          3,
          2);

  /** The leader's, since only it looks into a bundle's heads. */
  @Override
  public Address address(Siege siege) {
    List<StoreStatus> answers = new ArrayList<>();
    ((BuiltInBackend) siege.cluster.backend()).operator().status(answers::add);
    siege.await(() -> !answers.isEmpty(), "the store tells how it stands");
    int leader = answers.getFirst().leader().orElseThrow();
    return siege.cluster.backend().machines().get(leader).address();
  }

  @Override
  public byte[] greeting() {
    return hello(Message.Role.CLIENT);
  }

  @Override
  public List<byte[]> examples() {
    return Stream.of(reads(), commits(), strangers(), largeCommits())
        .flatMap(List::stream)
        .map(Attack::toBytes)
        .toList();
  }

  private static List<Attack> reads() {
    ByteWriter watch = lookup(LookupFormat.WATCH).putLong(Attack.VERSION);
    Codec.putKey(watch, KEY);
    Codec.putValueOrNull(watch, null);
    ByteWriter latest = lookup(LookupFormat.READ_LATEST);
    Codec.putQuery(latest, new Query.Get(KEY));
    var tail = new Message.TailStart(List.of(new Message.LogStart(KEY, KEY)));
    return List.of(
        new Attack()
            .then(bytes(new Message.Poll(1)))
            .then(bytes(latest))
            .then(read(new Query.Get(KEY)))
            .then(read(new Query.Scan(GROUP, 5)))
            .then(read(new Query.Scan(GROUPS, 5))),
        new Attack().then(bytes(watch)).then(WAIT, bytes(lookup(LookupFormat.CANCEL))),
        new Attack()
            .then(bytes(new Message.Subscribe(1, CLIENT, 1, List.of(tail))))
            .then(bytes(new Message.AskCount(2, 1, 1)))
            .then(bytes(new Message.Echo()))
            .then(WAIT, bytes(new Message.Unsubscribe())));
  }

  private static List<Attack> commits() {
    byte[] value = Frames.bytes("value");
    return List.of(
        commit(
            new Attack(),
            new Mutation.Set(KEY, value),
            new Mutation.Add(KEY, 1),
            new Mutation.Count(KEY, 1)),
        commit(
            new Attack(),
            new Mutation.SetVersionstampedKey(KEY, 1, value, value),
            new Mutation.SetVersionstampedValue(KEY, 0, value),
            new Mutation.Clear(KEY),
            new Mutation.ClearRange(GROUP),
            new Mutation.ClearRange(GROUPS)),
        commit(new Attack().then(bytes(new Message.Skip(1L << 30))), new Mutation.Set(KEY, value)));
  }

  /** A section's lengths and checksum cover its values, so {@link Attack#big} cannot stand in. */
  private static List<Attack> largeCommits() {
    return List.of(
        commit(new Attack(), new Mutation.SetVersionstampedValue(KEY, 0, new byte[90_000])));
  }

  /** Operators, and a node of another cluster that has the same name. */
  private static List<Attack> strangers() {
    Member member = LAYOUT.members().get(1);
    var peer =
        new Message.Hello(
            Release.CURRENT, Message.Role.PEER, BuiltInBackend.CLUSTER, 7, member.id());
    var report =
        new Report(
            7,
            member,
            Release.CURRENT,
            1,
            0,
            1,
            "",
            List.of(1),
            1,
            Report.Order.NONE,
            Report.Data.NONE);
    return List.of(
        operator(new Message.AskStatus()),
        operator(new Message.ForceRejoin()),
        operator(new Message.Remove(1)),
        new Attack()
            .then(BARGE_IN, bytes(peer))
            .then(bytes(report))
            .then(bytes(new Message.Introduction(7, LAYOUT, LAYOUT)))
            .then(bytes(new Message.Ping(1)))
            .then(bytes(new Message.Pong(1)))
            .then(bytes(new OrderMessage.Append(9, 1, true, new Position(1, 1), 1, List.of()))));
  }

  private static Attack operator(Message.FromOperator request) {
    return new Attack().then(BARGE_IN, hello(Message.Role.OPERATOR)).then(bytes(request));
  }

  private static byte[] hello(Message.Role role) {
    return bytes(Message.Hello.fromOutside(role, BuiltInBackend.CLUSTER));
  }

  private static ByteWriter lookup(byte kind) {
    return new ByteWriter(64).putLong(2).putShort(0).putByte(kind);
  }

  private static byte[] read(Query query) {
    ByteWriter frame = lookup(LookupFormat.READ).putLong(Attack.VERSION);
    Codec.putQuery(frame, query);
    return bytes(frame);
  }

  /**
   * It is offered in each likely term. One node is no majority, so it is ordered only where it
   * names no section.
   */
  private static Attack commit(Attack attack, Mutation... mutations) {
    BundleWriter bundle = new BundleWriter(new ReplicaSets(LAYOUT));
    bundle.add(
        new EncodedTransaction(
            new Transaction(Rounds.version(1), List.of(KEY), List.of(GROUP), List.of(mutations), 2),
            new KeyHasher(7, LAYOUT)),
        Optional.empty());
    var hold = new Message.Hold(CLIENT, 1, 0, 0, LAST_PERIOD, bundle.sections().get(0));
    var name = new OrderedBundle.SectionName(0, Section.idOf(hold).checksum());
    attack.then(bytes(hold));
    for (int term = 1; term <= MAX_TERM; term++) {
      attack
          .then(order(2L * term - 1, term, List.of(name), bundle))
          .then(order(2L * term, term, List.of(), bundle));
    }
    return attack;
  }

  private static byte[] order(
      long sequence, int term, List<OrderedBundle.SectionName> sections, BundleWriter bundle) {
    return bytes(
        new Message.Order(
            CLIENT,
            sequence,
            term,
            LAYOUT.epoch(),
            LAST_PERIOD,
            1,
            List.of(),
            sections,
            bundle.headers()));
  }

  private static byte[] bytes(Message message) {
    return Frames.copy(message.encode());
  }

  private static byte[] bytes(ByteWriter lookups) {
    return bytes(new Message.Lookups(lookups.finish()));
  }
}
