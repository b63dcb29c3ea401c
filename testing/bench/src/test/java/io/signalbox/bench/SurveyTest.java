package io.signalbox.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Set;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The survey finds no fault with a real ZooKeeper, and does with one whose replies are changed. */
class SurveyTest {
  private static final String SURVEY = "survey --warmup-seconds 0 --seconds 0.1 ";
  private static final String SMALL_ROWS =
      "set:2:10 get:2:10 mix:2:10 exists:2 sync:2 getacl:2 setacl:2 create:2:10 ephemeral:2:10"
          + " sequential:2:10 ephemerals:2:5 counter:2 churn:1 lock:3:2 pset:2:10:5 pget:2:10:5"
          + " aclset:2:10:5 aclget:2:10:5 pcreate:2:10:5 deep:2:3:5 beside:1:10:5 multi:2:10:5"
          + " multiget:2:10:5 multicreate:2:10:5 list:2:5 relist:2:5 count:2:5 counttree:2:3:3"
          + " wide:2:5 watch:2:10:5 addwatch:2 persistent:2:2:5 cache:1:7:5 clickhouse:3:2000";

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
  void everyWorkloadPassesOnZooKeeper() {
    Rig.Result result = rig.run(SURVEY + SMALL_ROWS);

    assertThat(result.status()).as(result.output()).isZero();
    assertThat(result.output().lines().map(line -> line.split(" ")[0]))
        .containsExactly(SMALL_ROWS.split(" "));
  }

  /** The offset is that of a byte of the data, the first name or the number. */
  @ParameterizedTest
  @CsvSource({
    "get:1:10, 9",
    "pget:1:10:3, 9",
    "cache:1:3:3, 9",
    "list:1:3, 8",
    "relist:1:3, 8",
    "ephemerals:1:3, 9",
    "count:1:3, 3",
    "clickhouse:1:2000, 9"
  })
  void aChangedByteOfAReadIsAWrongAnswer(String row, int offset) {
    Set<Integer> reads =
        Set.of(
            OpCode.getData,
            OpCode.getChildren,
            OpCode.getChildren2,
            OpCode.getEphemerals,
            OpCode.getAllChildrenNumber);
    Rig.Result result =
        rig.run(
            SURVEY + row,
            () ->
                new Relay() {
                  @Override
                  void onReply(int opCode, ByteBuffer frame) {
                    if (reads.contains(opCode)) {
                      frame.put(BODY + offset, (byte) (frame.get(BODY + offset) ^ 16));
                    }
                    client.send(frame);
                  }
                });

    assertThat(result.status()).as(result.output()).isOne();
    assertThat(result.output()).contains("WRONG");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gets:1:10", "get:1", "get:0:10", "get:1:10:5", "get:1:x", "nothing"})
  void aMistakenRowIsRefusedBeforeAnyRuns(String row) {
    Rig.Result result = rig.run(SURVEY + "get:1:10 " + row);

    assertThat(result.status()).isEqualTo(2);
    assertThat(result.output()).isEmpty();
  }
}
