package io.signalbox.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Query;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.HeapMemory;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Planner;
import io.signalbox.store.layout.ReplicaSets;
import io.signalbox.store.protocol.BundleWriter;
import io.signalbox.store.protocol.ByteWriter;
import io.signalbox.store.protocol.ClientHandle;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.EncodedTransaction;
import io.signalbox.store.protocol.Entry;
import io.signalbox.store.protocol.LookupFormat;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.OrderedBundle;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.Section;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** What waits in a shard is counted, so that it cannot fill the heap. */
class ShardTest {
  private static final ReplicaSets SETS =
      new ReplicaSets(
          Planner.first(List.of(new Member(0, new Address("a", 1), "", true, false)), 3, 1));
  private static final ClientHandle NOBODY = new ShardsTest.Nobody();

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Key, byte[]> model = new TreeMap<>();
  private final AtomicLong unsentBytes = new AtomicLong();
  private final Shard shard =
      new Shard(
          new Simulation(1).newProcess().newLoop(),
          new Slabs(new CountingMemory()),
          unsentBytes,
          WholeKeys.HASHER,
          1,
          1,
          _ -> true);
  private long round;
  private long loads;

  private final class CountingMemory extends HeapMemory {
    @Override
    public long getLong(long address) {
      loads++;
      return super.getLong(address);
    }
  }

  @Test
  void aReplayLooksUpNothingForTheWritesThatACheckpointHas() {
    loadCheckpointOf(10);
    loads = 0;
    write(10);
    assertThat(loads).isZero();

    model.clear();
    write(1);
    assertHoldsTheModel();
  }

  @Test
  void aCopyGetsTheWritesThatADroppedCheckpointHad() {
    loadCheckpointOf(10);
    shard.drop(0);
    shard.awaitCopy(0);
    write(10);

    installEmptyCopy();

    assertHoldsTheModel();
  }

  @Test
  void theWritesThatACopyMissesAreCountedAndAreAppliedInTheirOrder() {
    shard.awaitCopy(0);
    long written = write(100);
    assertThat(shard.usage().missedBytes()).isBetween(written, written + written / 10);

    installEmptyCopy();

    assertHoldsTheModel();
  }

  @Test
  void aCopyThatIsGivenUpFreesThem() {
    shard.awaitCopy(0);
    write(10);

    shard.drop(0);

    assertThat(shard.usage()).isEqualTo(Shard.Usage.NONE);
  }

  @Test
  void callsAreSentBackWhileTooManyAnswersWaitForTheLinks() {
    shard.create(0);
    Key key = new Key(new byte[] {1});
    apply(List.of(new Mutation.Set(key, new byte[99_000])));
    List<ByteWriter> answers = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      answers.add(get(key));
    }
    assertThat(answers.stream().mapToInt(ByteWriter::size).sum()).isLessThan(17 << 20);
    assertThat(answers.getLast().array()[Long.BYTES]).isEqualTo(LookupFormat.BUSY);

    answers.forEach(it -> shard.send(NOBODY, it));

    assertThat(get(key).array()[Long.BYTES]).isEqualTo(LookupFormat.VALUE);
  }

  @Test
  void largeAnswersLeaveInShortMessagesAndThoseOfOneFrameAreStillBounded() {
    shard.create(0);
    Key key = new Key(new byte[] {1});
    apply(List.of(new Mutation.Set(key, new byte[40_000])));
    List<Lookup> gets = new ArrayList<>();
    for (int id = 0; id < 200; id++) {
      gets.add(lookupOf(key));
      gets.getLast().id = id;
    }
    List<ByteBuffer> messages = new ArrayList<>();
    ClientHandle caller =
        new ClientHandle() {
          @Override
          public void send(Message.ToClient message) {
            messages.add(ByteWriter.copyOf(((Message.Answers) message).answers()));
          }

          @Override
          public void settle(int cost) {}
        };

    shard.send(caller, shard.serve(caller, gets));

    long id = 0;
    int values = 0;
    for (ByteBuffer message : messages) {
      assertThat(message.remaining()).isLessThan(128 << 10);
      while (message.hasRemaining()) {
        assertThat(message.getLong()).isEqualTo(id++);
        if (message.get() == LookupFormat.VALUE) {
          assertThat(Codec.valueOrNull(message)).hasSize(40_000);
          values++;
        }
      }
    }
    assertThat(id).isEqualTo(gets.size());
    assertThat(values).isEqualTo(Math.ceilDiv(4 << 20, 40_000));
    assertThat(unsentBytes).hasValue(0);
  }

  private void loadCheckpointOf(long checkpointRound) {
    SimulatedDisk disk = new SimulatedDisk(random);
    var file = new PartitionFile(WholeKeys.newPartition(), new Position(1, checkpointRound), 100);
    BlockFile.write(disk, PartitionFile.name(0), List.of(file.next()));
    shard.load(disk);
  }

  private void installEmptyCopy() {
    shard.restore(
        0, List.of(new PartitionFile(WholeKeys.newPartition(), Position.START, 100).next()));
    shard.install(0);
  }

  private void assertHoldsTheModel() {
    model.forEach(
        (key, value) ->
            assertThat(Codec.valueOrNull(get(key).finish().position(Long.BYTES + 1)))
                .isEqualTo(value));
  }

  /** Each round is one run, of up to several slabs. */
  private long write(int rounds) {
    long bytes = 0;
    for (int i = 0; i < rounds; i++) {
      byte group = (byte) random.nextInt(1, 5);
      List<Mutation> run = new ArrayList<>();
      for (int left = random.nextInt(1, 10); left > 0; left--) {
        Key key = new Key(new byte[] {group, 0, (byte) random.nextInt(20)});
        byte[] tail = new byte[random.nextInt(random.nextBoolean() ? 10 : 90_000)];
        random.nextBytes(tail);
        run.add(new Mutation.SetVersionstampedValue(key, 0, tail));
        ByteBuffer value = ByteBuffer.allocate(Long.BYTES + tail.length);
        model.put(key, value.putLong(Rounds.versionstamp(round + 1, 7)).put(tail).array());
        bytes += tail.length;
      }
      apply(run);
    }
    return bytes;
  }

  private void apply(List<Mutation> mutations) {
    BundleWriter writer = new BundleWriter(SETS);
    writer.add(
        new EncodedTransaction(Transaction.blind(mutations), WholeKeys.HASHER), Optional.empty());
    var hold = new Message.Hold(1, ++round, 0, 0, 0, writer.sections().get(0));
    Section section = Section.of(hold.encode(), WholeKeys.HASHER);
    var bundle = new OrderedBundle(1, round, 7, List.of(), List.of(), List.of());
    Position position = new Position(1, round);
    ApplyStep step = new ApplyStep(Entry.of(position, List.of(bundle), false), SETS, 0);
    step.new Part(bundle, section.id(), List.of()).section = Optional.of(section);
    shard.apply(List.of(step), false, position, List.of(), Map.of());
    shard.afterApply();
  }

  private ByteWriter get(Key key) {
    return shard.serve(NOBODY, List.of(lookupOf(key)));
  }

  private Lookup lookupOf(Key key) {
    Lookup get = Lookup.of(new Query.Get(key), WholeKeys.HASHER);
    get.round = round;
    return get;
  }
}
