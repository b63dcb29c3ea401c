package io.signalbox.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.bench.run.Workload;
import io.signalbox.protocol.OpCode;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks can fail: a relay tells one kind of lie, and the run must name it and exit with 1. */
@SuppressWarnings("ByteBufferBackingArray") // A relay's frames each wrap a whole array.
class LyingServiceTest {
  private static final String STORM = "storm --sessions 4 --seconds 1 --warmup-seconds 0";

  // Offsets in a Stat.
  private static final int VERSION = 32;
  private static final int NUM_CHILDREN = 56;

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
  void aLostEvent() {
    caught(
        "event-first",
        Rig.SMALL_FLEET + " --reads-per-write 0 --mix 0,0,0,0,100",
        () ->
            new Relay() {
              @Override
              void onEvent(ByteBuffer frame) {}
            });
  }

  @Test
  void aDeletionThatAListenerNeverHearsOf() {
    caught(
        "event",
        "rack-loss --sessions 4 --watchers 4 --listeners 2 --bystanders 4 --bystander-rate 100 --timeout-ms 4000",
        () ->
            new Relay() {
              private int eventsToLose;

              @Override
              void onReply(int opCode, ByteBuffer frame) {
                eventsToLose += opCode == OpCode.ADD_WATCH ? 1 : 0;
                client.send(frame);
              }

              @Override
              void onEvent(ByteBuffer frame) {
                if (eventsToLose > 0) {
                  eventsToLose--;
                } else {
                  client.send(frame);
                }
              }
            });
  }

  @Test
  void aRepeatedEvent() {
    caught(
        "resumable",
        Rig.SMALL_FLEET,
        () ->
            new Relay() {
              @Override
              void onEvent(ByteBuffer frame) {
                client.send(frame);
                client.send(frame);
              }
            });
  }

  @Test
  void anEventBehindALaterReply() {
    caught(
        "ordered",
        Rig.SMALL_FLEET,
        () ->
            new Relay() {
              private final List<ByteBuffer> held = new ArrayList<>();

              @Override
              void onEvent(ByteBuffer frame) {
                held.add(frame);
              }

              @Override
              void onReply(int opCode, ByteBuffer frame) {
                client.send(frame);
                held.forEach(client::send);
                held.clear();
              }
            });
  }

  @Test
  void anEventOfTheWrongType() {
    caught(
        "event",
        Rig.SMALL_FLEET,
        () ->
            new Relay() {
              @Override
              void onEvent(ByteBuffer frame) {
                client.send(frame.putInt(BODY, 2));
              }
            });
  }

  @Test
  void aZxidThatGoesBack() {
    caught(
        "ordered", Rig.SMALL_FLEET, editing(OpCode.DELETE, frame -> frame.putLong(Relay.ZXID, 1)));
  }

  @Test
  void aFlippedBit() {
    int inValue = Relay.BODY + Integer.BYTES + 15;
    caught(
        "value",
        Rig.SMALL_FLEET,
        editing(
            OpCode.GET_DATA,
            frame -> {
              if (frame.getInt(Relay.BODY) > 0) {
                frame.put(inValue, (byte) (frame.get(inValue) ^ 1));
              }
            }));
  }

  @Test
  void aVersionGivenTwice() {
    caught(
        "version",
        Rig.SMALL_FLEET,
        editing(OpCode.SET_DATA, frame -> frame.putInt(Relay.BODY + VERSION, 1)));
  }

  @Test
  void aWriteAppliedTwice() {
    caught(
        "durable",
        Rig.SMALL_FLEET + " --mix 100,0,0,0,0 --data-watches 0",
        () -> repeating(OpCode.SET_DATA));
  }

  @Test
  void aStaleReadIsCountedAndIsWrongOnlyWhenStrict() {
    String arguments = Rig.SMALL_FLEET + " --mix 100,0,0,0,0 --data-watches 0";
    Supplier<Relay> caching =
        () ->
            new Relay() {
              private final Map<Integer, ByteBuffer> firstSeen = new HashMap<>();
              private boolean hasWritten;

              @Override
              void onReply(int opCode, ByteBuffer frame) {
                hasWritten |= opCode == OpCode.SET_DATA;
                if (opCode == OpCode.GET_DATA && hasWritten) {
                  int node = frame.getInt(BODY + 2 * Integer.BYTES);
                  ByteBuffer old = firstSeen.computeIfAbsent(node, _ -> frame);
                  client.send(ByteBuffer.wrap(old.array().clone()).put(0, frame, 0, BODY));
                } else {
                  client.send(frame);
                }
              }
            };

    Rig.Result lenient = rig.run(arguments, caching);

    assertThat(lenient.status()).isZero();
    assertThat(lenient.count("stale reads")).isPositive();
    caught("fresh", arguments + " --strict", caching);
  }

  @Test
  void aLockWithTwoHolders() {
    caught(
        "exclusion",
        Rig.SMALL_FLEET + " --mix 0,0,0,100,0 --directory-watches 0",
        () ->
            new Relay() {
              private byte[] ownName;

              @Override
              void onReply(int opCode, ByteBuffer frame) {
                if (opCode == OpCode.CREATE2) {
                  String path =
                      new String(frame.array(), BODY + Integer.BYTES, frame.getInt(BODY), UTF_8);
                  ownName = path.substring(path.lastIndexOf('/') + 1).getBytes(UTF_8);
                }
                client.send(opCode == OpCode.GET_CHILDREN2 ? listingOnly(ownName, frame) : frame);
              }
            });
  }

  @Test
  void aSuffixOutOfOrder() {
    caught(
        "sequential",
        STORM + " --plain 0",
        editing(
            OpCode.CREATE2,
            frame -> {
              int lastDigit = frame.limit() - Relay.STAT_BYTES - 1;
              frame.put(lastDigit, (byte) (frame.get(lastDigit) ^ 1));
            }));
  }

  @Test
  void aSequentialCreateAppliedTwice() {
    caught("durable", STORM + " --plain 0", () -> repeating(OpCode.CREATE2));
  }

  @Test
  void aJobAddedTwice() {
    caught(
        "durable",
        "queues --sessions 4 --nodes 10 --mix 0,100,0 --rate 200 --seconds 2 --warmup-seconds 0",
        () -> repeating(OpCode.CREATE2));
  }

  @Test
  void aPipelinedRequestExecutedOutOfTurn() {
    caught(
        "ordered",
        "pipeline --sessions 2 --depth 50 --seconds 1 --warmup-seconds 0",
        () ->
            new Relay() {
              private boolean hasLied;

              // The read sees the value from before the write that was sent ahead of it.
              @Override
              void onReply(int opCode, ByteBuffer frame) {
                if (opCode == OpCode.GET_DATA && !hasLied) {
                  hasLied = true;
                  frame.put(BODY + Integer.BYTES, new byte[frame.getInt(BODY)]);
                }
                client.send(frame);
              }
            });
  }

  @Test
  void anExpiryBeforeTheTimeout() {
    caught(
        "no-early-expiry",
        "rack-loss --sessions 4 --watchers 4 --bystanders 4 --bystander-rate 100 --timeout-ms 4000",
        () ->
            new Relay() {
              @Override
              void onHandshakeReply(ByteBuffer frame) {
                client.send(frame.putInt(Integer.BYTES, 6000));
              }
            });
  }

  /** Clients are told of a timeout that is six seconds shorter than the real one. */
  @Test
  void aCleanupThatIsASecondLate() {
    caught(
        "prompt-cleanup",
        "rack-loss --sessions 4 --watchers 4 --bystanders 4 --bystander-rate 100 --timeout-ms 10000",
        () ->
            new Relay() {
              @Override
              void onHandshakeReply(ByteBuffer frame) {
                client.send(
                    frame.putInt(Integer.BYTES, Math.min(frame.getInt(Integer.BYTES), 4000)));
              }
            });
  }

  private void caught(String rule, String arguments, Supplier<Relay> liars) {
    Rig.Result result = rig.run(arguments, liars);

    assertThat(result.count("wrong: " + rule)).as(result.output()).isPositive();
    assertThat(result.status()).isEqualTo(Workload.WRONG_ANSWER_STATUS);
  }

  private static Supplier<Relay> editing(int victim, Consumer<ByteBuffer> edit) {
    return () ->
        new Relay() {
          @Override
          void onReply(int opCode, ByteBuffer frame) {
            if (opCode == victim) {
              edit.accept(frame);
            }
            client.send(frame);
          }
        };
  }

  /** Sends each such request twice, and hides the first reply. */
  private static Relay repeating(int victim) {
    return new Relay() {
      private final Set<Integer> answered = new HashSet<>();

      @Override
      void onRequest(int opCode, ByteBuffer frame) {
        server.send(frame);
        if (opCode == victim) {
          server.send(frame);
        }
      }

      @Override
      void onReply(int opCode, ByteBuffer frame) {
        if (opCode != victim || !answered.add(frame.getInt(0))) {
          client.send(frame);
        }
      }
    };
  }

  private static ByteBuffer listingOnly(byte[] name, ByteBuffer listing) {
    ByteBuffer stat = listing.slice(listing.limit() - Relay.STAT_BYTES, Relay.STAT_BYTES);
    return ByteBuffer.allocate(Relay.BODY + 2 * Integer.BYTES + name.length + Relay.STAT_BYTES)
        .put(listing.slice(0, Relay.BODY))
        .putInt(1)
        .putInt(name.length)
        .put(name)
        .put(stat.putInt(NUM_CHILDREN, 1))
        .flip();
  }
}
