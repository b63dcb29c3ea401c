package io.signalbox.bench.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ServerOrderTest {
  @Test
  void aClientTriesEveryServerBeforeAnyASecondTime() {
    ServerOrder order = new ServerOrder(20, 7, new Random(1));
    Set<Integer> tried = new HashSet<>();
    for (int i = 0; i < 20; i++) {
      tried.add(order.current());
      order.advance();
    }

    assertThat(tried).hasSize(20);
    assertThat(order.current()).isEqualTo(7);
  }
}
