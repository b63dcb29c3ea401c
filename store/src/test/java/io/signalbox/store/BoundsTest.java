package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Transaction;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.RecordCodec;
import io.signalbox.store.protocol.StoreTuning;
import io.signalbox.store.protocol.Writer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Nothing that a client sends, however much or however wrong, harms the store or grows it. */
class BoundsTest {
  private static final ByteBuffer HELLO =
      RecordCodec.encode(Message.Hello.fromOutside(Message.Role.CLIENT, "test"));

  @Test
  void theDiskStaysSmallUnderSteadyLoadEvenWithANodeDown() {
    Story story = new Story(3, 2, SimulatedCluster.TINY);
    story.cluster.losePower(2);
    story.letPass(1000);
    var overwrite = Transaction.blind(List.of(new Mutation.Set(Story.key(0), new byte[1000])));
    for (int i = 0; i < 3000; i++) {
      assertThat(story.commit(overwrite)).isInstanceOf(Outcome.Committed.class);
      assertThat(story.cluster.disks[0].usedBytes()).isLessThan(500_000);
    }
  }

  @Test
  void aStalledStoreRefusesWhatItCannotHoldAndThoseNeverCommit() {
    Story story = new Story(1, 1, StoreTuning.DEFAULT);
    story.write(1);
    story.cluster.loops(0).get("store-sync-0").stall(Duration.ofMillis(2000));
    List<Outcome> outcomes = new ArrayList<>();
    Key counter = Story.key(-1);
    var big = new Mutation.Set(Story.key(-2), new byte[Limits.MAX_VALUE_BYTES]);
    var transaction = Transaction.blind(List.of(big, new Mutation.Add(counter, 1)));
    story
        .client
        .loop()
        .execute(
            () -> {
              for (int i = 0; i < 2000; i++) {
                story.client.store().commit(transaction, outcomes::add);
              }
            });
    story.letPass(5000);

    long committed = outcomes.stream().filter(Outcome.Committed.class::isInstance).count();
    assertThat(outcomes).hasSize(2000).doesNotContain(new Outcome.Unknown());
    assertThat(committed).isBetween(1L, 1400L);
    long version = story.tryFreshVersion().orElseThrow();
    var found =
        (ReadResult.Found)
            story.<ReadResult>call(
                (store, done) -> store.read(version, List.of(new Query.Get(counter)), done));
    assertThat(Long.reverseBytes(ByteBuffer.wrap(found.pages().getFirst().value()).getLong()))
        .isEqualTo(committed);
  }

  @Test
  void theNodeEnforcesTheLimitsItself() {
    Story story = new Story(1, 1, SimulatedCluster.TINY);
    Writer frame = new Writer(64).putByte(Calls.COMMITS).putByte(0).putLong(1);
    frame.putLong(0).putInt(0).putInt(0).putInt(1).putByte(0);
    Codec.putKey(frame, Story.key(0));
    Codec.putValue(frame, new byte[Limits.MAX_VALUE_BYTES + 1]);
    Story.Wire wire = story.dial(0);
    wire.link.send(HELLO);
    wire.link.send(frame.putShort(1).finish());
    story.letPass(100);
    assertThat(wire.closed).isTrue();
    assertThat(wire.answers).isEmpty();
  }

  @Test
  void mangledFramesHarmNobody() {
    Story story = new Story(3, 1, SimulatedCluster.TINY);
    story.write(20);
    int leader = story.leader();
    SplittableRandom random = new SplittableRandom(1);
    List<ByteBuffer> samples = samples(story.tryFreshVersion().orElseThrow());
    int closed = 0;
    int answered = 0;
    for (int i = 0; i < 3000; i++) {
      ByteBuffer sample = samples.get(random.nextInt(samples.size()));
      byte[] bytes = new byte[sample.remaining()];
      sample.get(0, bytes);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      int length = random.nextInt(4) == 0 ? random.nextInt(bytes.length) : bytes.length;
      Story.Wire wire = story.dial(leader);
      if (sample != HELLO) {
        wire.link.send(HELLO);
      }
      wire.link.send(ByteBuffer.wrap(bytes, 0, length));
      story.letPass(5);
      closed += wire.closed ? 1 : 0;
      answered += wire.answers.size();
      wire.link.close();
    }
    assertThat(closed).isGreaterThan(500);
    assertThat(answered).isGreaterThan(500);
    story.write(20);
    story.assertNothingLost();
  }

  /** Well-formed frames of every kind. No one changed byte lets them touch the story's keys. */
  private static List<ByteBuffer> samples(long version) {
    Key key = new Key(new byte[] {'z', 'z', 0, 'z'});
    Range range = Range.startingWith(key);
    Writer commits = new Writer(64).putByte(Calls.COMMITS).putByte(0).putLong(1);
    List<Mutation> mutations =
        List.of(
            new Mutation.Set(key, new byte[3]),
            new Mutation.Add(key, 1),
            new Mutation.Clear(key),
            new Mutation.SetStampedKey(key, 0, new byte[1], new byte[1]),
            new Mutation.SetStampedValue(key, 0, new byte[1]));
    Codec.putTransaction(
        commits, new Transaction(version, List.of(key), List.of(range), mutations, 1));
    Writer lookups = new Writer(64).putByte(Calls.LOOKUPS);
    Codec.putQuery(
        lookups.putLong(1).putShort(0).putByte(Calls.READ).putLong(version),
        new Query.Scan(range, 5));
    Codec.putKey(lookups.putLong(2).putShort(0).putByte(Calls.WATCH).putLong(version), key);
    Codec.putValueOrNull(lookups, null);
    lookups.putLong(2).putShort(0).putByte(Calls.CANCEL);
    ByteBuffer fresh = new Writer(16).putByte(Calls.FRESH).putByte(0).putLong(1).finish();
    return List.of(HELLO, commits.finish(), lookups.finish(), fresh);
  }
}
