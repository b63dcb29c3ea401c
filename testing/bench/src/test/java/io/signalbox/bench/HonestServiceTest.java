package io.signalbox.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.gson.JsonObject;
import io.signalbox.bench.run.Workload;
import io.signalbox.protocol.OpCode;
import java.io.IOException;
import java.io.StringWriter;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every workload runs on a real ZooKeeper, and accuses it of nothing, even through faults. */
class HonestServiceTest {
  private Rig rig;

  @BeforeEach
  void start(@TempDir Path directory) throws Exception {
    rig = new Rig(directory);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void fleetStepsThroughItsRatesAndLeavesNothingBehind() {
    int nodesBefore = rig.server().getZKDatabase().getNodeCount();

    Rig.Result result = passes(Rig.SMALL_FLEET + " --rate 200 --past-saturation --strict");

    assertThat(result.stage(0).get("offeredPerSecond").getAsInt()).isEqualTo(1000);
    assertThat(result.stage(1).get("offeredPerSecond").getAsInt()).isEqualTo(200);
    assertThat(result.stage(0).getAsJsonObject("latencies").keySet())
        .contains("write", "read", "write to event", "lock wait");
    assertThat(result.count("versions found"))
        .isPositive()
        .isEqualTo(result.count("data versions added"));
    assertThat(rig.server().getZKDatabase().getNodeCount()).isEqualTo(nodesBefore);
  }

  @Test
  void valuesOfWhichTwoHundredWouldOverfillAFrameAreLoaded() {
    Rig.Result result = passes(Rig.SMALL_FLEET + " --value-bytes 8000");

    assertThat(result.count("connections lost")).isZero();
  }

  @Test
  void anOverloadIsAMultipleOfThePeakWhichIsSoughtPastTheLastRate() {
    AtomicLong freeNanos = new AtomicLong(System.nanoTime());
    Rig.Result result =
        passes(
            "fleet --sessions 40 --nodes 200 --rate 300 --seconds 1 --warmup-seconds 0"
                + " --mix 100,0,0,0,0 --reads-per-write 0 --data-watches 0 --overload 2",
            () ->
                new Relay() {
                  private final ArrayDeque<ByteBuffer> held = new ArrayDeque<>();

                  // Serves 400 sets a second. Nothing else is asked meanwhile but pings.
                  @Override
                  void onReply(int opCode, ByteBuffer frame) {
                    long waitNanos = 0;
                    if (opCode == OpCode.SET_DATA) {
                      waitNanos = Math.max(0, freeNanos.get() - loop.nowNanos());
                      freeNanos.set(loop.nowNanos() + waitNanos + 2_500_000);
                    }
                    held.add(frame);
                    loop.schedule(Duration.ofNanos(waitNanos), () -> client.send(held.remove()));
                  }
                });

    List<JsonObject> stages = result.stages();
    List<JsonObject> steps = stages.subList(0, stages.size() - 1);
    long peak =
        steps.stream().mapToLong(step -> step.get("writesPerSecond").getAsLong()).max().orElse(0);
    assertThat(steps.getLast().get("writesPerSecond").getAsDouble())
        .isLessThan(0.9 * steps.getLast().get("offeredPerSecond").getAsDouble());
    assertThat(stages.getLast().get("offeredPerSecond").getAsLong()).isEqualTo(2 * peak);
    assertThat(stages.getLast().get("shareOfPeak").getAsDouble())
        .isEqualTo(stages.getLast().get("writesPerSecond").getAsDouble() / peak);
  }

  @Test
  void aShareOfThePeakIsHeldUntilAFaultsCommandFails() {
    Rig.Result result = rig.run(Rig.SMALL_FLEET + " --of-peak 0.5 --peak 400 --fault harm=false");

    assertThat(result.status()).isEqualTo(3);
    assertThat(result.figure("offeredPerSecond")).isEqualTo(200);
    assertThat(result.stage(1).get("name").getAsString()).isEqualTo("harm");
  }

  @Test
  void aGreedySessionIsCountedApartFromTheFleetAndIsAuditedAndClosed() {
    Rig.Result result = passes(Rig.SMALL_FLEET + " --greedy 50");

    assertThat(result.figure("greedyWritesPerSecond")).isPositive();
    assertThat(result.count("greedy reads answered"))
        .isCloseTo(result.count("greedy writes acknowledged"), within(1L));
    assertThat(result.count("versions found"))
        .isEqualTo(result.count("data versions added") + result.count("greedy versions added"));
    assertThat(rig.server().getZKDatabase().getSessionCount()).isZero();
  }

  @Test
  void aLoneClientHasOneRequestUnderWay() {
    AtomicInteger underWay = new AtomicInteger();
    AtomicInteger most = new AtomicInteger();
    Rig.Result result =
        passes(
            "lone --seconds 1 --warmup-seconds 0 --threads 1",
            () ->
                new Relay() {
                  @Override
                  void onRequest(int opCode, ByteBuffer frame) {
                    if (opCode == OpCode.SET_DATA) {
                      most.accumulateAndGet(underWay.incrementAndGet(), Math::max);
                    }
                    server.send(frame);
                  }

                  @Override
                  void onReply(int opCode, ByteBuffer frame) {
                    underWay.addAndGet(opCode == OpCode.SET_DATA ? -1 : 0);
                    client.send(frame);
                  }
                });

    assertThat(most).hasValue(1);
    assertThat(result.stages())
        .hasSize(3)
        .allSatisfy(stage -> assertThat(stage.get("p50Ms").getAsDouble()).isPositive());
  }

  @Test
  void idleNamesEachRestAfterWhatItHasAdded() {
    Rig.Result result = passes("idle --nodes 1500 --sessions 10 --watches 3 --seconds 1");

    assertThat(result.stages().stream().map(stage -> stage.get("name").getAsString()))
        .containsExactly("empty", "1,500 nodes", "10 sessions", "30 watches");
    assertThat(result.count("reads answered")).isEqualTo(30);
  }

  @Test
  void twoMachinesOfTwoProcessesShareOneRunAndOneReport() throws Exception {
    int port = freePort();
    String shared = Rig.SMALL_FLEET + " --machines 2 --processes 2 --mix 100,0,0,0,0 ";
    var follower =
        CompletableFuture.supplyAsync(() -> rig.run(shared + "--join 127.0.0.1:" + port));

    Rig.Result leader = passes(shared + "--listen 127.0.0.1:" + port);

    assertThat(follower.join().status()).isZero();
    assertThat(follower.join().output()).isEmpty();
    assertThat(leader.count("versions found"))
        .isPositive()
        .isEqualTo(leader.count("data versions added"));
    assertThat(leader.figure("writesPerSecond")).isPositive();
  }

  /** By its own clock the stalled process saw too low a rate, and the other did not. */
  @Test
  void processesWhoseStagesDifferInLengthAgreeOnSaturation() throws Exception {
    int port = freePort();
    String shared = Rig.SMALL_FLEET + " --rate 500 --machines 2 --mix 100,0,0,0,0 ";
    StringWriter stallsInTheLastSecond =
        new StringWriter() {
          private boolean hasStalled;

          @Override
          public void flush() {
            if (!hasStalled && toString().contains("1,000/s: ")) {
              hasStalled = true;
              LockSupport.parkNanos(Duration.ofSeconds(3).toNanos());
            }
          }
        };

    var follower =
        CompletableFuture.supplyAsync(() -> rig.run(shared + "--join 127.0.0.1:" + port));

    passed(rig.runInto(stallsInTheLastSecond, shared + "--listen 127.0.0.1:" + port));
    passed(follower.join());
  }

  /** A service may call a session expired while it is still removing what that owned. */
  @Test
  void ephemeralsOfASessionWhoseCloseWasLostGetTheirTime() {
    AtomicLong victim = new AtomicLong();

    Rig.Result result =
        passes(
            Rig.SMALL_FLEET + " --timeout-ms 4000",
            () ->
                new Relay() {

                  @Override
                  void onHandshakeReply(ByteBuffer frame) {
                    client.send(sessionId == victim.get() ? frame.putInt(Integer.BYTES, 0) : frame);
                  }

                  @Override
                  void onRequest(int opCode, ByteBuffer frame) {
                    if (opCode == OpCode.CLOSE_SESSION && victim.compareAndSet(0, sessionId)) {
                      client.close();
                    } else {
                      server.send(frame);
                    }
                  }
                });

    assertThat(result.count("sessions left behind")).isOne();
  }

  @Test
  void sessionsKeepTheirWatchesAndLocksAcrossBrokenConnections() {
    AtomicInteger deletes = new AtomicInteger();
    AtomicInteger creates = new AtomicInteger();

    Rig.Result result =
        passes(
            Rig.SMALL_FLEET,
            losingReplies(
                opCode ->
                    (opCode == OpCode.DELETE && deletes.incrementAndGet() % 10 == 0)
                        || (opCode == OpCode.CREATE2 && creates.incrementAndGet() % 20 == 0)));

    assertThat(result.count("connections lost")).isPositive();
    assertThat(result.count("requests lost")).isPositive();
    assertThat(result.count("sessions expired")).isZero();
  }

  @Test
  void anExpiryIsCountedAndFailsTheRun() {
    AtomicInteger sets = new AtomicInteger();

    Rig.Result result =
        rig.run(
            Rig.SMALL_FLEET,
            () ->
                new Relay() {

                  @Override
                  void onReply(int opCode, ByteBuffer frame) {
                    if (opCode == OpCode.SET_DATA && sets.incrementAndGet() == 1) {
                      client.close();
                      rig.server().expire(sessionId);
                    }
                    client.send(frame);
                  }
                });

    assertThat(result.status()).isEqualTo(Workload.WRONG_ANSWER_STATUS);
    assertThat(result.json().getAsJsonObject("counts").keySet())
        .filteredOn(name -> name.startsWith("wrong: "))
        .containsExactly("wrong: live session");
    assertThat(result.count("sessions expired")).isOne();
    assertThat(result.stage(0).get("withinTarget").getAsBoolean()).isFalse();
  }

  @Test
  void aRefusedWriteIsLateAndIsNotAcknowledged() {
    Rig.Result result =
        passes(
            Rig.SMALL_FLEET + " --mix 0,100,0,0,0",
            () ->
                new Relay() {
                  @Override
                  void onRequest(int opCode, ByteBuffer frame) {
                    if (opCode == OpCode.SET_DATA) {
                      frame.putInt(frame.limit() - Integer.BYTES, Integer.MAX_VALUE);
                    }
                    server.send(frame);
                  }
                });

    assertThat(result.count("writes refused")).isPositive();
    assertThat(result.figure("writesPerSecond")).isZero();
    assertThat(result.figure("writeP99Ms")).isEqualTo(3_600_000);
  }

  @Test
  void rackLossSeesEveryEphemeralGo() {
    Rig.Result result =
        passes(
            "rack-loss --sessions 10 --ephemerals 30 --watchers 7 --listeners 3 --bystanders 4 --bystander-rate 100 --timeout-ms 4000");

    assertThat(result.figure("ephemeralsDeleted")).isEqualTo(300);
    assertThat(result.figure("bystanderWriteP99Ms")).isPositive();
  }

  @Test
  void herdCatchesUpThroughUndoneChangesAndMoves() {
    Rig.Result result =
        passes(
            "herd --sessions 50 --rounds 2 --warmup-rounds 0 --watch both --aba --move 0.5 --bystanders 4 --bystander-rate 100");

    assertThat(
            result
                .stage(0)
                .getAsJsonObject("latencies")
                .getAsJsonObject("change to relist")
                .get("count")
                .getAsInt())
        .isEqualTo(50 * 2 * 2);
    assertThat(result.figure("watchersMoved")).isPositive();
  }

  @Test
  void stormAllowsForCreatesWhoseRepliesWereLost() {
    AtomicInteger creates = new AtomicInteger();

    Rig.Result result =
        passes(
            "storm --sessions 20 --seconds 2 --warmup-seconds 0",
            losingReplies(opCode -> opCode == OpCode.CREATE2 && creates.incrementAndGet() == 10));

    assertThat(result.figure("createsLost")).isOne();
    assertThat(result.figure("sequentialPerSecond")).isPositive();
  }

  @Test
  void queuesAreServedAndLeftEmpty() {
    Rig.Result result =
        passes(
            "queues --sessions 20 --nodes 100 --queues 2 --locks 10 --rate 200 --seconds 2"
                + " --warmup-seconds 0");

    assertThat(result.figure("sessionsExpired")).isZero();
  }

  @Test
  void hotKeysAnswersItsContenders() {
    Rig.Result result =
        passes("hot-keys --sessions 10 --nodes 100 --contenders 2 --seconds 1 --warmup-seconds 0");

    assertThat(result.figure("conditionalsAnswered")).isPositive();
    assertThat(result.figure("multisCommitted")).isPositive();
  }

  @Test
  void pipelinesAreAnsweredInOrder() {
    Rig.Result result = passes("pipeline --sessions 2 --seconds 1 --warmup-seconds 0");

    assertThat(result.count("writes acknowledged"))
        .isCloseTo(4 * result.count("reads answered"), withinPercentage(5));
    assertThat(result.count("reads answered")).isPositive();
  }

  /** Hangs up on the client in place of passing on the chosen replies. */
  private static Supplier<Relay> losingReplies(IntPredicate isLost) {
    return () ->
        new Relay() {
          @Override
          void onReply(int opCode, ByteBuffer frame) {
            if (isLost.test(opCode)) {
              client.close();
            }
            client.send(frame);
          }
        };
  }

  private Rig.Result passes(String arguments) {
    return passed(rig.run(arguments));
  }

  private Rig.Result passes(String arguments, Supplier<Relay> relays) {
    return passed(rig.run(arguments, relays));
  }

  private static int freePort() throws IOException {
    try (ServerSocket free = new ServerSocket(0)) {
      return free.getLocalPort();
    }
  }

  private static Rig.Result passed(Rig.Result result) {
    assertThat(result.status()).as(result.output()).isZero();
    return result;
  }
}
