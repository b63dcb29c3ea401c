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
import io.signalbox.runtime.Link;
import io.signalbox.store.layout.ReplicaSets;
import io.signalbox.store.protocol.BundleWriter;
import io.signalbox.store.protocol.ByteWriter;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.EncodedTransaction;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.LookupFormat;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.OrderedBundle;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.Section;
import io.signalbox.store.protocol.StoreTuning;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Nothing that a client sends, however much or however wrong, harms the store or grows it. */
class BoundsTest {
  /** The id of a poll, which no one changed byte makes of a sample's. */
  private static final long PROBE = 1L << 40;

  private static final ByteBuffer HELLO =
      Message.Hello.fromOutside(Message.Role.CLIENT, "test").encode();

  @Test
  void theDiskStaysSmallUnderSteadyLoadEvenWithANodeDown() {
    Story story = new Story(3, SimulatedCluster.TINY);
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
    Story story = new Story(1, StoreTuning.DEFAULT);
    story.write(1);
    story.cluster.loops(0).get("store-sync-sections").stall(Duration.ofMillis(2000));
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
  void clientsThatReadNothingShareOneBoundOnTheirAnswers() {
    Story story = new Story(1, SimulatedCluster.TINY);
    Key key = Story.key(-1);
    story.commit(
        Transaction.blind(List.of(new Mutation.Set(key, new byte[Limits.MAX_VALUE_BYTES]))));
    GossipView view = story.view();
    int partition =
        new KeyHasher(view.reports().get(0).clusterId(), view.layout()).partitionOf(key);
    ByteWriter lookups = new ByteWriter(64);
    for (int id = 0; id < 30; id++) {
      Codec.putQuery(
          lookups.putLong(id).putShort(partition).putByte(LookupFormat.READ_LATEST),
          new Query.Get(key));
    }
    List<Story.Wire> wires = new ArrayList<>();
    for (int client = 0; client < 30; client++) {
      Story.Wire wire = story.send(0, new Message.Poll(PROBE));
      story.letPass(10);
      wire.link.setReading(false);
      for (int frame = 0; frame < 3; frame++) {
        wire.link.send(new Message.Lookups(lookups.finish()).encode());
      }
      wires.add(wire);
    }
    story.write(20);
    wires.forEach(wire -> wire.link.setReading(true));
    story.letPass(1000);

    // Each that is left had at least one answer of 3 MB waiting.
    assertThat(wires.stream().filter(wire -> !wire.closed).count()).isBetween(5L, 22L);
    story.assertNothingLost();
  }

  @Test
  void theNodeEnforcesTheLimitsItself() {
    Story story = new Story(1, SimulatedCluster.TINY);
    ByteWriter mutation = new ByteWriter(64).putByte(Codec.SET).putNumber(0);
    Codec.putValue(mutation, new byte[Limits.MAX_VALUE_BYTES + 1]);
    ByteWriter run = new ByteWriter(64).putNumber(0).putNumber(0).putByte(0);
    Codec.putKey(run, Story.key(0));
    run.putNumber(mutation.size()).put(mutation.finish());
    Story.Wire wire = story.dial(0);
    wire.link.send(HELLO);
    wire.link.send(new Message.Hold(1, 1, 0, 0, 0, run.finish()).encode());
    story.letPass(100);
    assertThat(wire.closed).isTrue();
    assertThat(wire.answers).isEmpty();
  }

  @Test
  void mangledFramesHarmNobody() {
    Story story = new Story(3, SimulatedCluster.TINY);
    story.write(20);
    int leader = story.leader();
    SplittableRandom random = new SplittableRandom(1);
    GossipView view = story.view();
    int closed = 0;
    long answered = 0;
    long survived = 0;
    for (int i = 0; i < 7 * 750; i++) {
      List<ByteBuffer> samples = samples(story, view, i + 1);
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
      // Sections and headers get no answer of their own, so this shows that the link still works.
      wire.link.send(new Message.Poll(PROBE).encode());
      if (samples.indexOf(sample) == 1) {
        // A mangled section that is logged gets its headers, and so is ordered and applied.
        wire.link.send(headsFor(ByteBuffer.wrap(bytes, 0, length), samples.get(2), story));
      }
      story.letPass(5);
      closed += wire.closed ? 1 : 0;
      long probes =
          wire.answers.stream()
              .filter(
                  it -> it instanceof Message.StampedPollAnswer poll && poll.answer().id() == PROBE)
              .count();
      survived += probes;
      answered += wire.answers.size() - probes;
      wire.link.close();
    }
    assertThat(closed).as("one in six").isGreaterThan(875);
    assertThat(answered).as("answers to the mangled frames themselves").isGreaterThan(500);
    assertThat(survived).isGreaterThan(500);
    story.write(20);
    story.assertNothingLost();
  }

  /** Well-formed frames of every kind. No one changed byte lets them touch the story's keys. */
  private static List<ByteBuffer> samples(Story story, GossipView view, long sequence) {
    long version = story.tryFreshVersion().orElseThrow();
    Key key = new Key(new byte[] {'z', 'z', 0, 'z'});
    Range range = Range.startingWith(key);
    List<Mutation> mutations =
        List.of(
            new Mutation.Set(key, new byte[3]),
            new Mutation.Add(key, 1),
            new Mutation.Clear(key),
            new Mutation.SetVersionstampedKey(key, 0, new byte[1], new byte[1]),
            new Mutation.SetVersionstampedValue(key, 0, new byte[1]));
    int leader = view.leader().orElseThrow();
    KeyHasher hasher = new KeyHasher(view.reports().get(leader).clusterId(), view.layout());
    BundleWriter bundle = new BundleWriter(new ReplicaSets(view.layout()));
    bundle.add(
        new EncodedTransaction(
            new Transaction(version, List.of(key), List.of(range), mutations, 1), hasher),
        Optional.empty());
    long lastPeriod = Rounds.period(Rounds.ofVersion(version)) + 2;
    Message.Hold hold =
        new Message.Hold(7, sequence, 0, leader, lastPeriod, bundle.sections().get(0));
    var name = new OrderedBundle.SectionName(0, Section.idOf(hold).checksum());
    int term = view.order(leader).term();
    ByteWriter lookups = new ByteWriter(64);
    Codec.putQuery(
        lookups.putLong(1).putShort(0).putByte(LookupFormat.READ).putLong(version),
        new Query.Scan(range, 5));
    Codec.putQuery(
        lookups.putLong(3).putShort(0).putByte(LookupFormat.READ_LATEST), new Query.Get(key));
    Codec.putKey(lookups.putLong(2).putShort(0).putByte(LookupFormat.WATCH).putLong(version), key);
    Codec.putValueOrNull(lookups, null);
    lookups.putLong(2).putShort(0).putByte(LookupFormat.CANCEL);
    var tail = new Message.TailStart(List.of(new Message.LogStart(key, key)));
    return List.of(
        HELLO,
        hold.encode(),
        new Message.Order(
                7, sequence, term, 1, lastPeriod, 0, List.of(), List.of(name), bundle.headers())
            .encode(),
        new Message.Lookups(lookups.finish()).encode(),
        new Message.Subscribe(1, 7, 0, List.of(tail)).encode(),
        new Message.AskCount(1, 1, version).encode(),
        new Message.Poll(1).encode());
  }

  /** Sends the section to the other nodes too, and gives headers that name it as it now is. */
  private static ByteBuffer headsFor(ByteBuffer section, ByteBuffer headers, Story story) {
    try {
      Message.Order order = (Message.Order) Message.CODEC.decode(headers);
      var name =
          new OrderedBundle.SectionName(0, Section.idOf(Section.messageOf(section)).checksum());
      for (int node = 0; node < 3; node++) {
        Link link = story.dial(node).link;
        link.send(HELLO);
        link.send(section);
        story.cluster.simulation.after(Duration.ofMillis(5), link::close);
      }
      return new Message.Order(
              order.client(),
              order.sequence(),
              order.term(),
              1,
              order.lastPeriod(),
              0,
              List.of(),
              List.of(name),
              order.headers())
          .encode();
    } catch (IllegalArgumentException | BufferUnderflowException notASection) {
      return headers;
    }
  }
}
