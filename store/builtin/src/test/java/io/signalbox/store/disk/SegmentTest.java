package io.signalbox.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.runtime.Disk;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SegmentTest {
  @Test
  void theUnusedRoomOfASegmentIsNotReadInOnePiece() {
    Segment segment = newSegment();
    segment.file.append(ByteBuffer.allocate(4 << 20));

    assertThat(segment.isUnused()).isTrue();
    assertThat(segment.scanNext(true, (_, _) -> {})).isFalse();
    assertThat(segment.tornAt()).hasValue(Segment.START);
  }

  @Test
  void aRecordProvesDamageWhereverAPieceEndsInIt() {
    int bodyBytes = 20;
    for (int before = -1; before <= Segment.HEADER_BYTES + bodyBytes; before++) {
      Segment segment = newSegment();
      segment.file.append(ByteBuffer.allocate(2 * Segment.SEARCHED_BYTES - before));
      segment.append(ByteBuffer.allocate(bodyBytes), segment.file.size());

      assertThatThrownBy(() -> segment.scanNext(true, (_, _) -> {}))
          .isInstanceOf(CorruptionException.class);
    }
  }

  private static Segment newSegment() {
    Disk.File file = new SimulatedDisk(new SplittableRandom(1)).create("log");
    Segment segment = new Segment("log", 1, 0, new InASmallHeap(file));
    segment.writeFormat(BlockFile.FORMAT);
    return segment;
  }

  private record InASmallHeap(Disk.File file) implements Disk.File {
    @Override
    public ByteBuffer read(long offset, int length) {
      assertThat(length).isLessThan(256 << 10);
      return file.read(offset, length);
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public void append(ByteBuffer... parts) {
      file.append(parts);
    }

    @Override
    public void truncate(long size) {
      file.truncate(size);
    }

    @Override
    public void rewind() {
      file.rewind();
    }

    @Override
    public void sync() {
      file.sync();
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
