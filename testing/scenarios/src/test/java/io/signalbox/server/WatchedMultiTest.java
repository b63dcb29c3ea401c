package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.multi;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A few watchers do not make an ordinary multi too large for a transaction. */
class WatchedMultiTest {
  private static final int NODES = 1000;

  private final Rig rig = new Rig(2);

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 9})
  void aThousandNodesAreDeletedAtOnceAndEachCacheHearsOfAll(int caches) {
    Client client = rig.connect(0);
    client.must(create("/d", PERSISTENT));
    client.must(Client.times(NODES, i -> create(path(i), PERSISTENT)));
    List<Client> watchers = IntStream.range(0, caches).mapToObj(_ -> rig.connect(1)).toList();
    for (Client watcher : watchers) {
      watcher.must(Client.times(NODES, i -> Client.get(path(i), true)));
      watcher.must(Client.times(NODES, i -> Client.list(path(i), true)));
    }

    client.call(multi(Client.times(NODES, i -> delete(path(i)))));
    rig.runFor(Duration.ofSeconds(1));

    assertThat(client.call(Client.exists("/d", false)).stat().getNumChildren()).isZero();
    assertThat(watchers).allMatch(it -> it.events().size() == NODES);
  }

  /** Their deposits would make it too large, though 0.6 took it. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 8000})
  void aWholeRequestOfLongPathsIsCreatedAtOnce(int chars) {
    Client client = rig.connect(0);
    client.must(create("/d", PERSISTENT));
    List<Client> watchers = IntStream.range(0, 3).mapToObj(_ -> rig.connect(1)).toList();
    watchers.forEach(it -> it.must(Client.addWatch("/d", true)));
    int count = 1_040_000 / (chars + 50);
    String prefix = "/d/" + "n".repeat(chars - 6);

    client.call(multi(Client.times(count, i -> create(prefix + i, PERSISTENT))));
    rig.runFor(Duration.ofSeconds(1));

    assertThat(client.call(Client.exists("/d", false)).stat().getNumChildren()).isEqualTo(count);
    assertThat(watchers).allMatch(it -> it.events().size() == count);
  }

  private static String path(int number) {
    return "/d/" + "n".repeat(250) + number;
  }
}
