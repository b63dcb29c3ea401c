package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.runtime.Memory;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class NativeMemoryTest {
  private final NativeMemory memory = NativeMemory.start(0);

  /** The store's own tests run on buffers. */
  @Test
  void aRegionBehavesAsABufferDoesEvenWhereCopiesOverlap() {
    var random = new SplittableRandom(1);
    long region = memory.newRegion();
    ByteBuffer model = ByteBuffer.allocate(400);
    memory.put(region, model.array(), 0, 400);
    byte[] found = new byte[400];
    for (int i = 0; i < 10_000; i++) {
      int at = random.nextInt(200);
      int other = random.nextInt(200);
      int length = random.nextInt(200);
      memory.putLong(region + at, model.putLong(at, random.nextLong()).getLong(at));
      memory.putInt(region + other, model.putInt(other, i).getInt(other));
      memory.putChar(region + length, model.putChar(length, (char) i).getChar(length));
      memory.copy(region + at, region + other, length);
      model.put(other, model, at, length);

      memory.get(region, found, 0, 400);
      assertThat(found).isEqualTo(model.array());
      assertThat(memory.getLong(region + at)).isEqualTo(model.getLong(at));
      assertThat(memory.getInt(region + at)).isEqualTo(model.getInt(at));
      assertThat(memory.getChar(region + at)).isEqualTo(model.getChar(at));
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void whatIsReleasedGoesBackToTheSystem() {
    long region = memory.newRegion();
    memory.putLong(region, 1);

    memory.release();

    assertThat(memory.getLong(region)).isZero();
  }

  @Test
  void noAddressReachesTheRestOfTheProcess() {
    assertThatThrownBy(() -> memory.getLong(-8)).isInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(() -> memory.putInt(Memory.MAX_BYTES, 0))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }
}
