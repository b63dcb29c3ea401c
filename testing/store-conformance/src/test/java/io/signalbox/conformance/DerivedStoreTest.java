package io.signalbox.conformance;

import static io.signalbox.conformance.Spelling.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.CountResult;
import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Store;
import io.signalbox.contract.derived.CountSweep;
import io.signalbox.fakes.BasicCallsOnly;
import io.signalbox.fakes.ModelStore;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** What FoundationDB's adapter derives from its basic calls, tested without FoundationDB. */
class DerivedStoreTest extends ModelStoreTest {
  private Runnable startSweep;

  @Override
  Store connect(ModelStore store, Loop loop) {
    Store handle = new BasicCallsOnly(loop, store.connect(loop));
    startSweep = () -> loop.execute(new CountSweep(loop, handle)::start);
    return handle;
  }

  @Test
  void writersTrimCountRecordsSoThatAnOldSumIsForgotten() {
    Mutation count = new Mutation.Count(key("n:a"), 1);
    long version = alice().freshVersion();
    long versionstamp = alice().count(version, count).firstVersionstamp();

    for (int i = 0; i < 1200; i++) {
      alice().count(alice().freshVersion(), count);
      alice().letPass(Duration.ofMillis(100));
    }

    Range tallies = new Range(Key.RESERVED, Key.RESERVED.append((byte) 0xff));
    assertThat(alice().keys(tallies)).hasSizeBetween(150, 300);
    assertThat(bob().counted(key("n:a"), version, versionstamp))
        .isEqualTo(CountResult.Failed.FORGOTTEN);
  }

  @Test
  void theSweepTrimsThoseThatNoWriterFollowsOnceTheyAreOld() {
    long version = alice().freshVersion();
    Mutation[] counts = new Mutation[100];
    Arrays.setAll(counts, i -> new Mutation.Count(key("n:" + i), 1));
    long versionstamp = alice().count(version, counts).firstVersionstamp();
    for (int i = 0; i < 40; i++) {
      alice().count(alice().freshVersion(), counts);
    }
    startSweep.run();

    alice().letPass(Limits.COUNT_LIFETIME);
    assertThat(bob().counted(key("n:0"), version, versionstamp))
        .isEqualTo(new CountResult.Found(0));
    alice().letPass(Duration.ofSeconds(30));

    assertThat(alice().keys(Range.startingWith(Key.RESERVED.append((byte) 't'))))
        .hasSizeBetween(1, 100);
    assertThat(bob().counted(key("n:0"), version, versionstamp))
        .isEqualTo(CountResult.Failed.FORGOTTEN);
  }
}
