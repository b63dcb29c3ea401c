package io.signalbox.server.watch;

import io.signalbox.server.flow.Accounts;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.keys.Watch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The shared feed's changes that some of one loop's sessions have yet to be told. Each is kept
 * once, in its watch's {@link Log}, where each subscription has its own position. So to take in a
 * change costs the same time and memory however many listen.
 */
final class SharedChanges {
  /** A <i>run</i> is of consecutive changes with one ACL, and is named by its first position. */
  private record Entry(Change change, long bytesBefore, long run) {}

  private final Map<Watch, Log> logs = new LinkedHashMap<>();
  private final Accounts accounts;
  private long bytes;

  SharedChanges(Accounts accounts) {
    this.accounts = accounts;
  }

  /** Gives the watch's log, which the caller must {@linkplain Log#leave leave}. */
  Log open(Watch watch) {
    Log log = logs.computeIfAbsent(watch, Log::new);
    log.join();
    return log;
  }

  /** The largest log, if they have outgrown their room. */
  @Nullable Log overgrown() {
    return bytes <= accounts.maxSharedBytes()
        ? null
        : Collections.max(logs.values(), Comparator.comparingLong(log -> log.bytesFrom(log.first)));
  }

  private void count(long addedBytes) {
    bytes += addedBytes;
    accounts.holdShared(bytes);
  }

  /** One watch's changes, in commit order. It lasts for as long as anybody reads it. */
  final class Log {
    final Watch watch;
    private final List<Entry> entries = new ArrayList<>();

    /** The position of the first entry. */
    private long first;

    private long endBytes;
    private int readers;

    private Log(Watch watch) {
      this.watch = watch;
    }

    void append(List<Change> changes) {
      long before = endBytes;
      for (Change change : changes) {
        boolean goesOn =
            !entries.isEmpty() && Arrays.equals(entries.getLast().change.acl(), change.acl());
        entries.add(new Entry(change, endBytes, goesOn ? entries.getLast().run : end()));
        endBytes += change.weightBytes();
      }
      count(endBytes - before);
    }

    long first() {
      return first;
    }

    /** The position that the next change will have. */
    long end() {
      return first + entries.size();
    }

    Change get(long position) {
      return entry(position).change;
    }

    private Entry entry(long position) {
      return entries.get((int) (position - first));
    }

    /** The weight of the changes from there on. */
    long bytesFrom(long position) {
      return position == end() ? 0 : endBytes - entry(position).bytesBefore;
    }

    /** The first position from there on whose change comes after the zxid, or else the end. */
    long firstAfter(long zxid, long position) {
      return firstThatIsNot(it -> it.change.zxid() <= zxid, position);
    }

    /** The last position through the zxid up to which all changes have the ACL of this one. */
    long lastOfRun(long zxid, long position) {
      long run = entry(position).run;
      return firstThatIsNot(it -> it.run == run && it.change.zxid() <= zxid, position) - 1;
    }

    private long firstThatIsNot(Predicate<Entry> isPassed, long position) {
      long low = position;
      for (long high = end(); low < high; ) {
        long middle = (low + high) >>> 1;
        if (isPassed.test(entry(middle))) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    /** Nobody reads before the position. To free that moves the rest, so it waits for a quarter. */
    void freeBefore(long position) {
      if (position - first >= entries.size() / 4) {
        count(bytesFrom(position) - bytesFrom(first));
        entries.subList(0, (int) (position - first)).clear();
        first = position;
      }
    }

    void join() {
      readers++;
    }

    void leave() {
      if (--readers == 0) {
        logs.remove(watch);
        count(-bytesFrom(first));
      }
    }
  }
}
