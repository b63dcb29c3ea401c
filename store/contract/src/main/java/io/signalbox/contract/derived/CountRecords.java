package io.signalbox.contract.derived;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.signalbox.contract.CountResult;
import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Row;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Implements counts on a store that can only add. Each count becomes an add and a <i>count
 * record</i>: a versionstamped row that says which key was counted and by how much. After the
 * commit, one more read sums the records between the read version and the transaction's own. That
 * is settled history, so anybody can take the same sum at any later version, until writers or the
 * {@link CountSweep} trim the rows.
 *
 * <pre>
 * reserved "t" stripe 0 versionstamp ordinal   delta, key: a count record
 * reserved "t" stripe 0 versionstamp           (empty): the stripe was trimmed through here
 * </pre>
 */
final class CountRecords {
  /** Enough that a writer seldom reads past another key's count records. */
  private static final int STRIPE_BITS = 12;

  /** One count in two to the power of this also trims its stripe. */
  private static final int TRIM_BITS = 5;

  /** A sum needs the count records since its read version. The second lifetime is a margin. */
  static final Duration KEEP = Limits.COUNT_LIFETIME.plus(Limits.VERSION_LIFETIME.multipliedBy(2));

  private static final Duration OBSERVATION_INTERVAL = Duration.ofSeconds(1);
  private static final int PAGE_ROWS = 10_000;

  /** Of one commit at a time, so that a huge one holds up no other reader. */
  private static final int MAX_SCANS = 256;

  /** Two to the 64th over the golden ratio. The top bits of its multiples are evenly spread. */
  private static final long SPREAD = 0x9e3779b97f4a7c15L;

  /** Never written. Reading it makes the store check the age of the read version. */
  private static final Key AGE_CHECK = Key.RESERVED.append((byte) 'a');

  static final Range ALL_STRIPES = Range.startingWith(Key.RESERVED.append((byte) 't'));

  static final int STRIPE_BYTES = stripeOf(Key.RESERVED).length();

  /** A version, and a time by which everything in it had been committed. */
  private record Observation(long nanos, long version) {}

  private final Loop loop;
  private final Store store;
  private final Deque<Observation> observations = new ArrayDeque<>();
  private long trimmableThrough;
  private long countsMade;

  CountRecords(Loop loop, Store store) {
    this.loop = loop;
    this.store = store;
  }

  /** The transaction with its counts spelled out, or empty if that makes it too large. */
  Optional<Transaction> toPlain(Transaction transaction) {
    if (!transaction.hasCounts()) {
      return Optional.of(transaction);
    }
    List<Mutation> mutations = new ArrayList<>();
    for (Mutation mutation : transaction.mutations()) {
      if (mutation instanceof Mutation.Count count) {
        spellOut(count, mutations);
      } else {
        mutations.add(mutation);
      }
    }
    List<Range> ranges = transaction.readRanges();
    List<Key> keys =
        transaction.readKeys().isEmpty() && ranges.isEmpty()
            ? List.of(AGE_CHECK)
            : transaction.readKeys();
    if (Transaction.sizeBytes(keys, ranges, mutations) > Limits.MAX_TRANSACTION_BYTES) {
      return Optional.empty();
    }
    return Optional.of(
        new Transaction(
            transaction.readVersion(),
            keys,
            ranges,
            mutations,
            transaction.slots(),
            transaction.essential(),
            transaction.deferrable(),
            transaction.lastResort()));
  }

  /** Reports a commit with the sums of its counts, or as unknown if they cannot be had. */
  void complete(Transaction transaction, Outcome.Committed plain, Consumer<Outcome> done) {
    observe(plain.version());
    if (!transaction.hasCounts()) {
      done.accept(plain);
      return;
    }
    Map<Key, Sum> sums = new LinkedHashMap<>();
    List<Sum> inOrder = new ArrayList<>();
    for (Mutation mutation : transaction.mutations()) {
      if (mutation instanceof Mutation.Count count) {
        inOrder.add(
            sums.computeIfAbsent(
                count.key(),
                key -> new Sum(key, transaction.readVersion(), plain.firstVersionstamp())));
      }
    }
    gather(
        plain.version(),
        List.copyOf(sums.values()),
        () -> {
          List<Long> totals = new ArrayList<>();
          for (Sum sum : inOrder) {
            if (!(sum.result instanceof CountResult.Found(long total))) {
              done.accept(new Outcome.Unknown());
              return;
            }
            totals.add(total);
          }
          done.accept(new Outcome.Committed(plain.firstVersionstamp(), plain.version(), totals));
        });
  }

  /** See {@link Store#counted}. */
  void counted(Key key, long readVersion, long firstVersionstamp, Consumer<CountResult> done) {
    Sum sum = new Sum(key, readVersion, firstVersionstamp);
    store.freshVersion(
        fresh ->
            fresh.ifPresentOrElse(
                version -> gather(version, List.of(sum), () -> done.accept(sum.result)),
                () -> done.accept(CountResult.Failed.UNAVAILABLE)));
  }

  private void spellOut(Mutation.Count count, List<Mutation> into) {
    Key stripe = stripeOf(count.key());
    byte[] ordinal = ByteBuffer.allocate(Integer.BYTES).putInt(into.size()).array();
    byte[] key = count.key().bytes();
    byte[] countRecord =
        ByteBuffer.allocate(Long.BYTES + key.length).putLong(count.delta()).put(key).array();
    into.add(new Mutation.Add(count.key(), count.delta()));
    into.add(new Mutation.SetVersionstampedKey(stripe, 0, ordinal, countRecord));
    if ((++countsMade * SPREAD) >>> (Long.SIZE - TRIM_BITS) == 0 && trimmableThrough > 0) {
      trim(stripe, trimmableThrough, into);
    }
  }

  void trim(Key stripe, long through, List<Mutation> into) {
    into.add(new Mutation.ClearRange(new Range(stripe, at(stripe, through + 1))));
    into.add(new Mutation.Set(at(stripe, through), new byte[0]));
  }

  /** Versionstamps say nothing of time, so this remembers when it saw some of them. */
  private void observe(long version) {
    long now = loop.nowNanos();
    while (!observations.isEmpty() && now - observations.getFirst().nanos > KEEP.toNanos()) {
      trimmableThrough = observations.removeFirst().version;
    }
    if (observations.isEmpty()
        || now - observations.getLast().nanos > OBSERVATION_INTERVAL.toNanos()) {
      observations.add(new Observation(now, version));
    }
  }

  /** Reads until every sum has its result. Those of one stripe share their scans. */
  private void gather(long version, List<Sum> sums, Runnable done) {
    List<Range> ranges = sums.stream().map(sum -> sum.unread).distinct().limit(MAX_SCANS).toList();
    store.read(
        version,
        ranges.stream().<Query>map(range -> new Query.Scan(range, PAGE_ROWS)).toList(),
        result -> {
          if (result instanceof ReadResult.Found found) {
            Map<Range, Page> pages = new HashMap<>();
            for (int i = 0; i < ranges.size(); i++) {
              pages.put(ranges.get(i), found.pages().get(i));
            }
            for (Sum sum : sums) {
              if (pages.get(sum.unread) instanceof Page page) {
                sum.add(page);
              }
            }
          } else {
            sums.forEach(sum -> sum.result = CountResult.Failed.UNAVAILABLE);
          }
          List<Sum> unfinished = sums.stream().filter(sum -> sum.result == null).toList();
          if (unfinished.isEmpty()) {
            done.run();
          } else {
            gather(version, unfinished, done);
          }
        });
  }

  Key at(Key stripe, long versionstamp) {
    return stripe.append(store.versionstamps().encode(versionstamp));
  }

  private static Key stripeOf(Key key) {
    long stripe = (Arrays.hashCode(key.bytes()) * SPREAD) >>> (Long.SIZE - STRIPE_BITS);
    String name = "t" + HexFormat.of().toHexDigits((short) stripe) + '\0';
    return Key.RESERVED.append(name.getBytes(ISO_8859_1));
  }

  /** One sum, as it is added up. It is whole once it meets the transaction's own count record. */
  private final class Sum {
    private final byte[] key;
    private final Key ownRecords;
    private Range unread;
    private long total;
    private @Nullable CountResult result;

    Sum(Key key, long readVersion, long firstVersionstamp) {
      Key stripe = stripeOf(key);
      this.key = key.bytes();
      this.ownRecords = at(stripe, firstVersionstamp);
      this.unread = new Range(at(stripe, readVersion + 1), at(stripe, firstVersionstamp + 1));
    }

    void add(Page page) {
      for (Row row : page.rows()) {
        byte[] countRecord = row.value();
        if (countRecord.length == 0) {
          result = CountResult.Failed.FORGOTTEN;
          return;
        } else if (row.key().compareTo(ownRecords) >= 0) {
          result = new CountResult.Found(total);
          return;
        } else if (Arrays.equals(countRecord, Long.BYTES, countRecord.length, key, 0, key.length)) {
          total += ByteBuffer.wrap(countRecord).getLong();
        }
      }
      if (page.more()) {
        unread = unread.after(page.rows().getLast().key());
      } else {
        result = CountResult.Failed.FORGOTTEN;
      }
    }
  }
}
