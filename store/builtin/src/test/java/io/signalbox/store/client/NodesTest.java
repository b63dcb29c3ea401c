package io.signalbox.store.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which replica a client asks. */
class NodesTest {
  private final ScriptedNodes store = new ScriptedNodes();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theReadsOfADeadReplicaAreSharedEvenly(int dead) {
    store.links.get(dead).close();
    Map<Integer, Integer> sends = new TreeMap<>();
    for (int send = 0; send < 60; send++) {
      store.nodes.beginSend(0);
      Connection chosen = store.nodes.choose(ScriptedNodes.VOTERS, _ -> false).orElseThrow();
      sends.merge(chosen.node, 1, Integer::sum);
    }

    assertThat(sends).doesNotContainKey(dead);
    assertThat(sends.values()).containsExactly(30, 30);
  }
}
