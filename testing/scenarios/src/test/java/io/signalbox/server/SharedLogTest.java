package io.signalbox.server;

import static io.signalbox.protocol.ErrorCode.OK;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.multi;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.LatencyModel;
import io.signalbox.wireclient.Op;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replicas that append to one log in multis, as ClickHouse's do. */
class SharedLogTest {
  private final Rig rig =
      new Rig(2, new LatencyModel.Latencies(ofMillis(1), ofMillis(1), ofMillis(3), 0));
  private List<Hammer> replicas;

  @BeforeEach
  void contend() {
    rig.connect(0)
        .must(create("/log", PERSISTENT), create("/0", PERSISTENT), create("/1", PERSISTENT));
    replicas = IntStream.range(0, 2).mapToObj(n -> new Hammer(rig, n, i -> append(n, i))).toList();
    Hammer.run(rig, replicas, ofMillis(500));
  }

  @Test
  void aMultiGoesStraightToTheOwnerOfItsLog() {
    double redirected = rig.count("batches.redirected");
    int before = replicas.getFirst().replies.size();

    Hammer.run(rig, replicas, ofSeconds(2));

    assertThat(replicas.getFirst().replies)
        .hasSizeGreaterThan(before + 100)
        .allMatch(reply -> reply.error() == OK);
    assertThat(rig.count("batches.redirected")).isPositive().isEqualTo(redirected);
  }

  @Test
  void itStaysAtHomeAgainOnceTheMarkHasLapsed() {
    Hammer.settle(rig, replicas);
    rig.runFor(ofSeconds(12));
    replicas.forEach(it -> it.client.must(append(it.server, -1)));
    double forwarded = rig.count("batches.forwarded");

    replicas.forEach(it -> it.client.must(append(it.server, -2)));

    assertThat(rig.count("batches.forwarded")).isPositive().isEqualTo(forwarded);
  }

  private static Op append(int replica, int part) {
    return multi(create("/" + replica + "/" + part, PERSISTENT), create("/log/entry-", SEQUENTIAL));
  }
}
