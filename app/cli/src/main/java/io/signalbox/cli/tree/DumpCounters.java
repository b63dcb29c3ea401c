package io.signalbox.cli.tree;

import io.signalbox.data.item.Item;
import io.signalbox.data.tree.PlainDirectory;
import io.signalbox.data.tree.Subtrees;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.SequentialName;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the counters that a dump's parents need in place of what their lines say. A line's counter
 * stands, but for children that follow closely on it, as in an edited dump. Without one, a number
 * that may be sequential is covered if that is cheap, and otherwise the operator must say
 * (journal/decisions/operations/a-copy-has-its-counter-from-the-start.md).
 */
final class DumpCounters {
  /** Children follow closely if they skip no more names than this, and so many for each of them. */
  private static final long CLOSE = 1000;

  private static final long CLOSE_A_CHILD = 10;

  /** A tenth of the fewest names that a restore skips. */
  private static final long CHEAP = 100_000;

  /** Ten digits from here on are mostly times in seconds. */
  private static final long FIRST_TIME = 1_000_000_000;

  /** Below this, a longer number may be a priority of Curator's and a sequential suffix. */
  private static final long FIRST_FINE_TIME = 1_500_000_000;

  /** A longer number seldom has so many zeros in its middle. */
  private static final long FIRST_ID = 100_000_000;

  /** All that ten digits can be. */
  private static final double NUMBERS = 1e10;

  /** Such as 2027013114, down to its milliseconds. */
  private static final Pattern DATE =
      Pattern.compile("(19|20)\\d\\d(0[1-9]|1[0-2])[0-3]\\d(\\d\\d){1,3}(\\d{3})?");

  /** A name that is a time is so near to the moment at which its node was made. */
  private static final long NEAR_SECONDS = Duration.ofDays(366).toSeconds();

  /** A parent's child may be sequential, and far above its counter. */
  static final class Doubt extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String parent;
    private final long parentsLine;
    private final long line;
    private final long nextName;

    private Doubt(String parent, long parentsLine, long line, long nextName) {
      this.parent = parent;
      this.parentsLine = parentsLine;
      this.line = line;
      this.nextName = nextName;
    }

    String parent() {
      return parent;
    }

    /** Zero if the dump lacks the parent. */
    long parentsLine() {
      return parentsLine;
    }

    long line() {
      return line;
    }

    long nextName() {
      return nextName;
    }
  }

  /** Of the children that are about equally far ahead of a counter. */
  private record Band(long children, long highest) {
    Band plus(Band other) {
      return new Band(children + other.children, Math.max(highest, other.highest));
    }
  }

  private static final class Parent {
    final String place;
    final long line;
    final boolean hasCounter;
    final long counter;
    final NavigableMap<Integer, Band> bands = new TreeMap<>();
    long children;
    @Nullable SequentialName last;
    long doubtful = -1;
    long doubtfulLine;
    final PlainDirectory directory;
    long numbered;
    long lowest = Long.MAX_VALUE;
    long highest = -1;
    long highestLine;
    long times;
    boolean hasJustTenDigits;

    Parent(String place, Item.@Nullable Node node) {
      this.place = place;
      this.line = node == null ? 0 : DumpReader.lineOf(node);
      this.hasCounter = node != null && DumpReader.hasCounter(node);
      this.counter = node == null ? 0 : Subtrees.nextName(node);
      this.directory = new PlainDirectory(counter);
    }

    void add(String child, long itsLine, long ctime) {
      children++;
      directory.add(child);
      if (!Paths.looksNumbered(child) || SequentialName.isBelow(child, counter)) {
        return;
      }
      SequentialName name = SequentialName.of(child);
      numbered++;
      String digits = lastDigits(child);
      if (isTime(digits, ctime)) {
        times++;
      } else {
        hasJustTenDigits |= digits.length() == Paths.SUFFIX_DIGITS;
      }
      lowest = Math.min(lowest, name.number());
      if (name.number() > highest) {
        highest = name.number();
        highestLine = itsLine;
      }
      int band = Long.SIZE - Long.numberOfLeadingZeros(name.number() - counter);
      bands.merge(band, new Band(1, name.number()), Band::plus);
      if (!hasCounter && name.number() > doubtful && mayBeSequential(name)) {
        doubtful = name.number();
        doubtfulLine = itsLine;
      }
      last = name;
    }

    private boolean mayBeSequential(SequentialName name) {
      boolean isInARow = new SequentialName(name.prefix(), name.number() - 1).equals(last);
      return Character.isDigit(name.prefix().charAt(name.prefix().length() - 1))
          ? isInARow && name.number() < FIRST_ID
          : name.number() < (isInARow ? Integer.MAX_VALUE : FIRST_TIME);
    }

    /** Whatever their prefixes, the ends of longer numbers are seldom all low or all close. */
    void judgeTogether() {
      boolean areClose = numbered > 1 && highest - lowest < CLOSE + CLOSE_A_CHILD * numbered;
      boolean areAllLow =
          hasJustTenDigits
              || (times < numbered
                  && Math.pow(highest / NUMBERS, (double) numbered) < CHEAP / NUMBERS);
      long bound = areAllLow ? Integer.MAX_VALUE : areClose ? FIRST_TIME : CHEAP;
      if (!hasCounter && highest < bound) {
        doubtful = highest;
        doubtfulLine = highestLine;
      }
    }

    /** It is above the children that follow closely. */
    long closeCounter() {
      long next = counter;
      long followers = 0;
      for (Band band : bands.values()) {
        followers += band.children;
        if (band.highest - counter < CLOSE + CLOSE_A_CHILD * followers) {
          next = band.highest + 1;
        }
      }
      return next;
    }
  }

  private final ToLongFunction<String> liveNextName;
  private final Deque<Parent> open = new ArrayDeque<>();
  private final Map<String, Long> nextNames = new HashMap<>();
  private final Consumer<Doubt> onDoubt;

  /** A doubt that is not thrown raises no counter. */
  DumpCounters(ToLongFunction<String> liveNextName, Consumer<Doubt> onDoubt) {
    this.onDoubt = onDoubt;
    this.liveNextName = liveNextName;
  }

  /** Takes the nodes in {@linkplain Subtrees#ORDER order}. */
  void add(Item.Node node, String place) {
    while (!open.isEmpty() && !Subtrees.contains(open.peek().place, place)) {
      close(open.pop());
    }
    if (node.owner() != 0) {
      return;
    } else if (!place.equals(Paths.ROOT)) {
      if (open.isEmpty() || !open.peek().place.equals(Paths.parent(place))) {
        open.push(new Parent(Paths.parent(place), null));
      }
      open.element().add(place, DumpReader.lineOf(node), node.ctime());
    }
    open.push(new Parent(place, node));
  }

  /** The counters by their places. */
  Map<String, Long> finish() {
    while (!open.isEmpty()) {
      close(open.pop());
    }
    return nextNames;
  }

  private static String lastDigits(String path) {
    int start = path.length();
    while (path.charAt(start - 1) >= '0' && path.charAt(start - 1) <= '9') {
      start--;
    }
    return path.substring(start);
  }

  /** A date, or the seconds since 1970 with any thousandths of them. The ctime may be zero. */
  private static boolean isTime(String digits, long ctime) {
    long seconds = Long.parseLong(digits.substring(0, Paths.SUFFIX_DIGITS));
    long first = digits.length() == Paths.SUFFIX_DIGITS ? FIRST_TIME : FIRST_FINE_TIME;
    return DATE.matcher(digits).matches()
        || ((digits.length() - Paths.SUFFIX_DIGITS) % 3 == 0
            && (ctime == 0
                ? first <= seconds && seconds < Integer.MAX_VALUE
                : Math.abs(seconds - ctime / 1000) < NEAR_SECONDS));
  }

  private void close(Parent parent) {
    parent.judgeTogether();
    long next = parent.closeCounter();
    if (parent.doubtful >= next + CHEAP
        && parent.doubtful >= liveNextName.applyAsLong(parent.place) + CHEAP) {
      onDoubt.accept(
          new Doubt(parent.place, parent.line, parent.doubtfulLine, parent.doubtful + 1));
    } else {
      next = Math.max(next, parent.doubtful + 1);
    }
    if (next > 0 && parent.line != 0) {
      next = Math.max(next, parent.children);
    }
    if (next > parent.counter) {
      nextNames.put(parent.place, next);
    } else if (parent.directory.isPlain()) {
      nextNames.put(parent.place, 0L);
    }
  }
}
