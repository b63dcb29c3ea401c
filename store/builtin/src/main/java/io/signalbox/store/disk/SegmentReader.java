package io.signalbox.store.disk;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.DiskException;
import io.signalbox.store.disk.WriteAheadLog.Location;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the synced records of a {@link WriteAheadLog} in use. It belongs to the loop that reads.
 */
final class SegmentReader {
  /** In place of an offset, once a segment has been read through its end. */
  static final int END = -1;

  private static final Logger LOG = LoggerFactory.getLogger(SegmentReader.class);

  private final Disk disk;
  private final LongFunction<String> names;
  private final LongSupplier secret;

  /** A finished segment stays open, so that it is read ahead. */
  private @Nullable Segment reading;

  SegmentReader(Disk disk, LongFunction<String> names, LongSupplier secret) {
    this.disk = disk;
    this.names = names;
    this.secret = secret;
  }

  /** All the locations are in one segment. Tells how much room is left. */
  long read(List<Location> wanted, long bytes, Map<Location, Optional<ByteBuffer>> found) {
    long number = wanted.getFirst().segment();
    String name = names.apply(number);
    Segment segment = reading != null && reading.name.equals(name) ? reading : null;
    if (segment == null && !disk.list().contains(name)) {
      wanted.forEach(location -> found.put(location, Optional.empty()));
      return bytes;
    }
    wanted.sort(Comparator.comparingInt(Location::offset));
    long room = bytes;
    try {
      if (segment == null) {
        stopReading();
        reading = new Segment(name, number, secret.getAsLong(), disk.open(name));
        segment = Segment.of(name, number, secret.getAsLong(), reading.file);
        reading = segment;
      }
      for (int i = 0; i < wanted.size() && room > 0; i++) {
        try {
          ByteBuffer body = segment.read(wanted.get(i).offset());
          found.put(wanted.get(i), Optional.of(body));
          room -= body.remaining();
        } catch (CorruptionException damage) {
          LOG.warn("Doing without a record, since {}", damage.getMessage());
          found.put(wanted.get(i), Optional.empty());
        }
      }
    } catch (CorruptionException damage) {
      stopReading();
      LOG.warn("Doing without a file, since {}", damage.getMessage());
      wanted.forEach(location -> found.put(location, Optional.empty()));
    }
    return room;
  }

  void stopReading() {
    if (reading != null) {
      reading.file.close();
      reading = null;
    }
  }

  /**
   * Reads records up to an offset, or about so many bytes of them, and tells how far it got. Empty
   * if the segment is damaged, or cannot be read.
   */
  OptionalInt check(Location from, int endOffset, int enoughBytes) {
    String name = names.apply(from.segment());
    try (Disk.File file = disk.open(name)) {
      Segment segment = Segment.of(name, from.segment(), secret.getAsLong(), file);
      int offset = from.offset();
      while (offset < endOffset && offset - from.offset() < enoughBytes) {
        int bytes = segment.read(offset).remaining();
        if (bytes == 0) {
          return OptionalInt.of(END);
        }
        offset += Segment.HEADER_BYTES + bytes;
      }
      return OptionalInt.of(offset);
    } catch (DiskException damage) {
      LOG.warn(
          "Replacing a log with a checkpoint, since {}. See to this disk", damage.getMessage());
      return OptionalInt.empty();
    }
  }
}
