package io.signalbox.foundationdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class VersionstampMappingTest {
  private static final long BASE = 7_000_000_000_000_000L;
  private static final long ORIGIN = 1L << 62;
  private static final long LAST = BASE + (1L << 49) - 1;

  private final VersionstampMapping line = VersionstampMapping.startingAbove(ORIGIN + 77, BASE);

  @Property
  void aVersionstampLiesInItsVersionAndIsSpeltAsFoundationDbWroteIt(
      @ForAll @LongRange(min = BASE + 1, max = LAST) long version,
      @ForAll @IntRange(max = 255) int place,
      @ForAll @IntRange(max = 31) int slot) {
    byte[] written = VersionstampMapping.incomplete(slot);
    ByteBuffer.wrap(written)
        .put(VersionstampMapping.VERSIONSTAMP_OFFSET, versionstamp(version, place));

    long versionstamp = line.firstVersionstamp(versionstamp(version, place)) + slot;

    assertThat(versionstamp)
        .isGreaterThan(ORIGIN + 77)
        .isGreaterThan(line.through(version - 1))
        .isLessThanOrEqualTo(line.through(version));
    assertThat(line.versionOf(versionstamp)).isEqualTo(version);
    assertThat(line.decode(written, 0)).isEqualTo(versionstamp);
    assertThat(line.encode(versionstamp)).isEqualTo(written);
  }

  @Property
  void everyNumberOnEitherSideOfTheOriginIsSpeltAndSortsInItsPlace(
      @ForAll @LongRange(max = Long.MAX_VALUE) long one,
      @ForAll @LongRange(min = ORIGIN - 9000, max = ORIGIN + 9000) long other) {
    assertThat(line.decode(line.encode(one), 0)).isEqualTo(one);
    assertThat(line.decode(line.encode(other), 0)).isEqualTo(other);
    assertThat(Integer.signum(Arrays.compareUnsigned(line.encode(one), line.encode(other))))
        .isEqualTo(Long.compare(one, other));
  }

  @Test
  void whatDoesNotFitIsNeverGivenANumber() {
    assertThat(line.through(LAST)).isEqualTo(Long.MAX_VALUE);
    assertThatThrownBy(() -> line.through(LAST + 1)).isInstanceOf(FoundationDbException.class);
    assertThatThrownBy(() -> line.through(BASE - 1)).isInstanceOf(FoundationDbException.class);
    for (int place : new int[] {256, 0x8000}) {
      byte[] written = VersionstampMapping.incomplete(0);
      ByteBuffer.wrap(written)
          .put(VersionstampMapping.VERSIONSTAMP_OFFSET, versionstamp(BASE + 1, place));
      assertThatThrownBy(() -> line.firstVersionstamp(versionstamp(BASE + 1, place)))
          .isInstanceOf(FoundationDbException.class);
      assertThatThrownBy(() -> line.decode(written, 0)).isInstanceOf(FoundationDbException.class);
    }
  }

  /** FoundationDB gives such a place if its knobs are raised where no client can see them. */
  @Test
  @ExpectedToFail(
      value = "A zxid has no room for it, so every server stops",
      withExceptions = FoundationDbException.class)
  void aCommitThatCameLateInALargeBatchHasANumber() {
    assertThat(line.firstVersionstamp(versionstamp(BASE + 1, 256)))
        .isGreaterThan(line.firstVersionstamp(versionstamp(BASE + 1, 255)));
  }

  private static byte[] versionstamp(long version, int place) {
    return ByteBuffer.allocate(10).putLong(version).putShort((short) place).array();
  }
}
