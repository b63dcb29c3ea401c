package io.signalbox.data.cutover;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.data.item.Item;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.nodes.Lifespan;
import io.signalbox.server.schema.sessions.Passwords;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WithoutClientsTest {
  @Test
  void onlySequentialEphemeralsAreLeftOut() {
    Item member = node("/member", 7, 0);
    Item timed = node("/since-1799553600", 7, 0);
    Item job = node("/job-0000000001", 0, 0);

    assertThat(
            new WithoutClients(
                List.of(node("/", 0, 4), node("/lock-0000005002", 7, 0), member, timed, job),
                NameOffsets.NONE.skipping(5000, NameOffsets.EVERY_PARENT),
                new Random(1)))
        .containsExactly(node("/", 0, 3), member, timed, job);
  }

  @Test
  void aSessionHasTheSameUntoldPasswordInEveryPass() {
    var items =
        new WithoutClients(
            List.of(new Item.Session(7, true, 4000, new byte[16])),
            NameOffsets.NONE,
            new Random(1));
    byte[] password = ((Item.Session) items.iterator().next()).password();

    assertThat(Passwords.isWithheld(password)).isTrue();
    assertThat(((Item.Session) items.iterator().next()).password()).isEqualTo(password);
  }

  private static Item node(String path, long owner, int children) {
    return new Item.Node(
        path, null, List.of(), owner, Lifespan.UNLIMITED, 1, 1, 1, 1, 1, 0, 0, 3, children);
  }
}
