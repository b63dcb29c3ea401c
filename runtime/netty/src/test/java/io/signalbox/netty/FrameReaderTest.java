package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class FrameReaderTest {
  @Property(tries = 200)
  void framesDoNotDependOnHowTheStreamIsSplit(
      @ForAll @Size(max = 10) List<byte[]> sent, @ForAll @IntRange(min = 1, max = 99) int step) {
    ByteBuf stream = Unpooled.buffer();
    sent.forEach(frame -> stream.writeInt(frame.length).writeBytes(frame));
    FrameReader reader = new FrameReader(Integer.MAX_VALUE);
    List<ByteBuffer> read = new ArrayList<>();
    while (stream.isReadable()) {
      ByteBuf piece = stream.readSlice(Math.min(step, stream.readableBytes()));
      for (ByteBuffer frame = reader.next(piece); frame != null; frame = reader.next(piece)) {
        read.add(frame);
      }
    }
    assertThat(read).isEqualTo(sent.stream().map(ByteBuffer::wrap).toList());
  }

  @Property(tries = 50)
  void aLongFrameIsPutTogetherFromItsPieces(@ForAll @IntRange(min = 100, max = 400_000) int step) {
    byte[] sent = new byte[300_000];
    new Random(step).nextBytes(sent);
    ByteBuf stream = Unpooled.buffer();
    stream.writeInt(sent.length).writeBytes(sent).writeInt(sent.length).writeBytes(sent);
    FrameReader reader = new FrameReader(Integer.MAX_VALUE);
    List<ByteBuffer> read = new ArrayList<>();
    while (stream.isReadable()) {
      ByteBuf piece = stream.readSlice(Math.min(step, stream.readableBytes()));
      for (ByteBuffer frame = reader.next(piece); frame != null; frame = reader.next(piece)) {
        read.add(frame);
      }
    }
    assertThat(read).containsExactly(ByteBuffer.wrap(sent), ByteBuffer.wrap(sent));
    assertThat(reader.heldBytes()).isZero();
  }

  @Example
  void anUnfinishedFrameIsCountedButKeptOutOfTheHeap() {
    var allocator = new UnpooledByteBufAllocator(false);
    FrameReader reader = new FrameReader(Integer.MAX_VALUE);
    reader.next(Unpooled.buffer().writeInt(1_000_001));
    ByteBuf input = allocator.heapBuffer().writeZero(10_000);
    for (int i = 0; i < 100; i++) {
      reader.next(input.readerIndex(0));
    }

    assertThat(reader.heldBytes()).isBetween(1_000_000, 1_100_000);
    assertThat(allocator.metric().usedDirectMemory()).isGreaterThan(900_000);
    reader.discard();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  /** No JVM can make an array this long, so allocating it would throw. */
  @Example
  void aDeclaredLengthIsNotAllocated() {
    FrameReader reader = new FrameReader(Integer.MAX_VALUE);
    assertThat(reader.next(Unpooled.buffer().writeInt(Integer.MAX_VALUE).writeByte(1))).isNull();
    assertThat(reader.badLength()).isEmpty();
  }
}
