package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Query;
import io.signalbox.contract.Transaction;
import io.signalbox.store.protocol.ByteWriter;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.LookupFormat;
import io.signalbox.store.protocol.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node gives up on a client whose link is full, but only if that shows no sign of life. */
class SilentClientTest {
  private final Story story = new Story(1, SimulatedCluster.TINY);
  private final Story.Wire wire = story.send(0, new Message.Echo());

  @Test
  void oneThatNeitherSendsNorReadsLosesItsLink() {
    fillLink(1);
    story.letPass(11_000);

    assertThat(wire.closed).isTrue();
  }

  @Test
  void oneThatPausesAgainAndAgainKeepsIt() {
    for (int pause = 0; pause < 3; pause++) {
      fillLink(1);
      story.letPass(9000);
      wire.link.setReading(true);
    }

    assertThat(wire.closed).isFalse();
  }

  @Test
  void soDoesOneThatStillSends() {
    fillLink(1);
    for (int second = 0; second < 30; second++) {
      wire.link.send(new Message.Echo().encode());
      story.letPass(1000);
    }

    assertThat(wire.closed).isFalse();
  }

  /** So much waits that the node has stopped reading its calls. */
  @Test
  void andOneThatOnlyTakesItsAnswersSlowly() {
    story.cluster.network.throttleIncoming(wire.link, 100_000);
    fillLink(3);
    wire.link.setReading(true);
    story.letPass(30_000);

    assertThat(wire.closed).isFalse();
    assertThat(story.cluster.network.linksOf(SimulatedCluster.host(0)))
        .anyMatch(it -> it.peer().host().equals("stranger") && !it.isWritable());
  }

  @Test
  void anIdleOneWhoseLinkHasRoomKeepsIt() {
    story.letPass(30_000);

    assertThat(wire.closed).isFalse();
  }

  /** Each frame asks for 3 MB. */
  private void fillLink(int frames) {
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
    wire.link.setReading(false);
    for (int frame = 0; frame < frames; frame++) {
      wire.link.send(new Message.Lookups(lookups.finish()).encode());
    }
  }
}
