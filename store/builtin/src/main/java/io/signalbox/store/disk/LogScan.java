package io.signalbox.store.disk;

import io.signalbox.runtime.Disk;
import io.signalbox.store.disk.WriteAheadLog.Location;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the records that a start has found in a {@link WriteAheadLog}, oldest first. Each is
 * durable by the time that it is shown. It waits for the disk, and changes nothing.
 */
public final class LogScan {
  private final Disk disk;
  private final LongFunction<String> names;
  private final long secret;
  private final List<Long> numbers;
  private final Consumer<Location> onTorn;
  private final Consumer<CorruptionException> onDamage;

  /** So many segments are behind it. */
  private int passed;

  private @Nullable Segment segment;

  LogScan(
      Disk disk,
      LongFunction<String> names,
      long secret,
      List<Long> numbers,
      Consumer<Location> onTorn,
      Consumer<CorruptionException> onDamage) {
    this.disk = disk;
    this.names = names;
    this.secret = secret;
    this.numbers = numbers;
    this.onTorn = onTorn;
    this.onDamage = onDamage;
  }

  /** Shows the next record, and tells whether there was one. */
  public boolean next(BiConsumer<Location, ByteBuffer> records) {
    for (; passed < numbers.size(); passed++) {
      long number = numbers.get(passed);
      if (segment == null && passed > 0 && number != numbers.get(passed - 1) + 1) {
        onDamage.accept(new CorruptionException(names.apply(number - 1), "it is missing"));
      }
      boolean hasMore = false;
      try {
        hasMore = nextIn(number, passed == numbers.size() - 1, records);
      } catch (CorruptionException damage) {
        onDamage.accept(damage);
      } finally {
        if (!hasMore && segment != null) {
          segment.file.close();
          segment = null;
        }
      }
      if (hasMore) {
        return true;
      }
    }
    return false;
  }

  private boolean nextIn(long number, boolean isLast, BiConsumer<Location, ByteBuffer> records) {
    if (segment == null) {
      String name = names.apply(number);
      // So that the file is closed even if its format cannot be read.
      segment = new Segment(name, number, secret, disk.open(name));
      segment = Segment.of(name, number, secret, segment.file);
      if (isLast) {
        // A killed process may have left some of it to the operating system.
        segment.file.sync();
      }
    }
    boolean hasMore =
        segment.scanNext(isLast, (at, body) -> records.accept(new Location(number, at), body));
    segment.tornAt().ifPresent(at -> onTorn.accept(new Location(number, at)));
    return hasMore;
  }
}
