package io.signalbox.server.watch;

import static java.util.Objects.requireNonNull;

import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.LogPack;
import io.signalbox.server.schema.events.LogPosition;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.txn.StoreContext;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The histories of busy watches, read and packed once for all of one loop's sessions that {@link
 * LogPacker fold} them (journal/bugs/watches/bug-every-listener-folded-the-rack-for-itself.md).
 *
 * <p>A history only loses changes once the watermark has passed them. So what is kept here has all
 * that a later read would find.
 */
final class SharedPacks {
  /** Some twenty lost racks. */
  private static final int MAX_BYTES = 8 << 20;

  private static final int RUN_BYTES = 256;

  /**
   * What some watches' histories have between two zxids, which is about a pack.
   *
   * @param samples one change for each of their ACLs
   * @param isWhole false if a change has an ACL that no pack can hold
   */
  record Run(
      long afterZxid,
      long throughZxid,
      List<LogPack> packs,
      List<Change> samples,
      boolean isWhole) {
    private long bytes() {
      return RUN_BYTES
          + packs.stream().mapToLong(LogPack::storedBytes).sum()
          + samples.stream().mapToLong(Change::weightBytes).sum();
    }
  }

  private record Place(Set<Watch> watches, long afterZxid) {}

  private final StoreContext context;

  /** Each set's runs, by the zxid after which they begin. */
  private final Map<Set<Watch>, NavigableMap<Long, Run>> runs = new HashMap<>();

  private final Map<Set<Watch>, Load> loads = new HashMap<>();
  private final Deque<Place> oldestFirst = new ArrayDeque<>();
  private long bytes;

  SharedPacks(StoreContext context) {
    this.context = context;
  }

  /** Gives, in a later turn, a run that goes on past the zxid. Some later one must be committed. */
  void runAfter(Set<Watch> watches, long zxid, long session, Consumer<Run> found) {
    NavigableMap<Long, Run> known = runs.getOrDefault(watches, Collections.emptyNavigableMap());
    if (known.floorEntry(zxid) instanceof Map.Entry<Long, Run> before
        && before.getValue().throughZxid > zxid) {
      context.loop().executeNextTurn(() -> found.accept(before.getValue()));
    } else if (loads.get(watches) instanceof Load load) {
      load.waiting.add(() -> runAfter(watches, zxid, session, found));
    } else {
      long newest = Math.max(zxid + 1, context.tail().watermark());
      long end = known.higherKey(zxid) instanceof Long next ? next : newest;
      Load load = new Load(watches, zxid, end, session, found);
      loads.put(watches, load);
      load.readOn();
    }
  }

  private void keep(Place place, Run run) {
    runs.computeIfAbsent(place.watches, _ -> new TreeMap<>()).put(place.afterZxid, run);
    oldestFirst.add(place);
    bytes += run.bytes() + weightOf(place);
    while (bytes > MAX_BYTES) {
      Place oldest = oldestFirst.remove();
      runs.computeIfPresent(
          oldest.watches,
          (_, known) -> {
            bytes -= requireNonNull(known.remove(oldest.afterZxid)).bytes() + weightOf(oldest);
            return known.isEmpty() ? null : known;
          });
    }
  }

  private static long weightOf(Place place) {
    return place.watches.stream().mapToLong(it -> RUN_BYTES + it.path().length()).sum();
  }

  /** Reads until it has at least one run, and keeps all that it has then. */
  private final class Load {
    private final Set<Watch> watches;
    private final long endZxid;
    private final Consumer<Run> found;
    private final LogReader reader;
    private final NavigableSet<Change> read = new TreeSet<>();
    private final List<Runnable> waiting = new ArrayList<>();
    private long afterZxid;
    private boolean isWhole = true;

    Load(Set<Watch> watches, long afterZxid, long endZxid, long session, Consumer<Run> found) {
      this.watches = watches;
      this.afterZxid = afterZxid;
      this.endZxid = endZxid;
      this.found = found;
      this.reader = new LogReader(context, session);
      reader.addShared(watches, afterZxid, endZxid);
    }

    private void readOn() {
      if (!hasRun()) {
        long version = Math.max(endZxid, context.tail().watermark());
        reader.readOn(version, () -> true, this::take, this::readOn);
        return;
      }
      Run first = takeRun();
      while (afterZxid < endZxid && hasRun()) {
        var _ = takeRun();
      }
      loads.remove(watches);
      context.loop().executeNextTurn(() -> found.accept(first));
      waiting.forEach(Runnable::run);
    }

    private void take(Change change) {
      isWhole &= LogReader.hasItsAcl(change);
      read.add(change);
    }

    private boolean hasRun() {
      return !isWhole || reader.hasRead(new LogPosition.EndOf(endOfRun()));
    }

    /** The last zxid that fits in one pack, or the first if that alone takes more. */
    private long endOfRun() {
      int plainBytes = 0;
      for (Change change : read) {
        plainBytes += LogPack.plainBytes(change);
        if (plainBytes > LogPack.MAX_BYTES) {
          return Math.max(change.zxid() - 1, read.first().zxid());
        }
      }
      return endZxid;
    }

    private Run takeRun() {
      long throughZxid = isWhole ? endOfRun() : endZxid;
      List<Change> changes = new ArrayList<>();
      Map<ByteBuffer, Change> samples = new LinkedHashMap<>();
      while (isWhole && !read.isEmpty() && read.first().zxid() <= throughZxid) {
        changes.add(read.removeFirst());
        samples.putIfAbsent(ByteBuffer.wrap(changes.getLast().acl()), changes.getLast());
      }
      context.loop().noteWork(changes.size());
      List<Change> kinds = List.copyOf(samples.values());
      Run run = new Run(afterZxid, throughZxid, LogPack.split(changes), kinds, isWhole);
      keep(new Place(watches, afterZxid), run);
      afterZxid = throughZxid;
      return run;
    }
  }
}
