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
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.RecordCodec;
import io.signalbox.store.protocol.Writer;
import java.util.List;

/** Where servers, other store nodes and the operator's commands connect to a store node. */
final class StorePort implements Port {
  private static final Key KEY = new Key(Frames.bytes("!group\0key"));
  private static final Range GROUP = Range.startingWith(KEY);
  private static final Range GROUPS = Range.startingWith(new Key(Frames.bytes("!")));

  @Override
  public Address address() {
    return new Address("store-1", 2281);
  }

  @Override
  public byte[] greeting() {
    return hello(Message.Role.CLIENT);
  }

  @Override
  public List<byte[]> examples() {
    byte[] value = Frames.bytes("value");
    Writer watch = lookup(Calls.WATCH).putLong(Attack.VERSION);
    Codec.putKey(watch, KEY);
    Codec.putValueOrNull(watch, null);
    var lane = new Message.LaneReport(0, 9, true, "", 1, 1, 1);
    return List.of(
            new Attack()
                .then(bytes(new Writer(16).putByte(Calls.FRESH).putByte(0).putLong(1)))
                .then(read(new Query.Get(KEY)))
                .then(read(new Query.Scan(GROUP, 5)))
                .then(read(new Query.Scan(GROUPS, 5))),
            new Attack()
                .then(bytes(watch))
                .then(commit(new Mutation.Set(KEY, value), new Mutation.Add(KEY, 1)))
                .then(WAIT, bytes(lookup(Calls.CANCEL))),
            new Attack()
                .then(
                    commit(
                        new Mutation.SetStampedKey(KEY, 1, value, value),
                        new Mutation.SetStampedValue(KEY, 0, Frames.bytes(Attack.big(90_000))),
                        new Mutation.Clear(KEY),
                        new Mutation.ClearRange(GROUP),
                        new Mutation.ClearRange(GROUPS))),
            new Attack()
                .then(bytes(new Writer(16).putByte(Calls.POLL).putLong(1).putByte(0).putInt(1)))
                .then(bytes(new Writer(16).putByte(Calls.SKIP).putByte(0).putLong(1L << 50)))
                .then(WAIT, commit(new Mutation.Set(KEY, value))),
            new Attack().then(BARGE_IN, hello(Message.Role.STATUS)),
            new Attack().then(BARGE_IN, hello(Message.Role.FORCE_REJOIN)),
            new Attack()
                .then(BARGE_IN, bytes(peerHello()))
                .then(bytes(new Message.Report(7, 1, "", 1, 1, List.of(lane))))
                .then(bytes(new Message.Append(0, 9, 1, new Message.Position(1, 1), 1, List.of()))))
        .stream()
        .map(Attack::toBytes)
        .toList();
  }

  /** A node of another cluster that has the same name and shape. */
  private static Message peerHello() {
    String shape =
        "3 nodes, 1 lanes and "
            + Shape.quiet(0).storeTuning().conflictBuckets()
            + " conflict buckets";
    return new Message.Hello(
        Message.Hello.PROTOCOL, Message.Role.PEER, BuiltInBackend.CLUSTER, shape, 7, 1);
  }

  private static byte[] hello(Message.Role role) {
    return bytes(Message.Hello.fromOutside(role, BuiltInBackend.CLUSTER));
  }

  private static Writer lookup(byte kind) {
    return new Writer(64).putByte(Calls.LOOKUPS).putLong(2).putShort(0).putByte(kind);
  }

  private static byte[] read(Query query) {
    Writer frame = lookup(Calls.READ).putLong(Attack.VERSION);
    Codec.putQuery(frame, query);
    return bytes(frame);
  }

  private static byte[] commit(Mutation... mutations) {
    Writer frame = new Writer(64).putByte(Calls.COMMITS).putByte(0).putLong(3);
    Codec.putTransaction(
        frame,
        new Transaction(Attack.VERSION, List.of(KEY), List.of(GROUP), List.of(mutations), 2));
    return bytes(frame);
  }

  private static byte[] bytes(Message message) {
    return Frames.copy(RecordCodec.encode(message));
  }

  private static byte[] bytes(Writer frame) {
    return Frames.copy(frame.finish());
  }
}
