package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.store.protocol.Compression;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackingTest {
  private final ByteBuffer paths =
      ByteBuffer.wrap("/locks/route-7".repeat(1000).getBytes(StandardCharsets.UTF_8)).position(3);

  @Test
  void aLargeFrameShrinksAndComesBack() {
    ByteBuffer packed = Compression.pack(paths);
    assertThat(packed.remaining()).isLessThan(paths.remaining() / 10);
    assertThat(Compression.unpack(packed)).isEqualTo(paths);
  }

  @Test
  void aFrameThatWouldNotShrinkTravelsAsItIs() {
    byte[] noise = new byte[20_000];
    new Random(1).nextBytes(noise);
    ByteBuffer frame = ByteBuffer.wrap(noise).put(0, (byte) 0);
    assertThat(Compression.unpack(Compression.pack(frame))).isSameAs(frame);
  }

  @Test
  void aFalseSizeOrACutBlockIsMalformed() {
    for (int size : new int[] {-1, paths.remaining() - 1, paths.remaining() + 1, 60 << 20}) {
      assertThatThrownBy(() -> Compression.unpack(Compression.pack(paths).putInt(1, size)))
          .isInstanceOf(IllegalArgumentException.class);
    }
    ByteBuffer packed = Compression.pack(paths);
    assertThatThrownBy(() -> Compression.unpack(packed.limit(packed.limit() - 3)))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
