package io.signalbox.storechecker;

import io.signalbox.contract.Key;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Row;
import io.signalbox.contract.Transaction;
import io.signalbox.contract.VersionstampFormat;
import io.signalbox.fakes.VersionedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;

/** Applies the committed transactions to a map in order, and holds reads and conflicts to it. */
final class Replay {
  private final VersionedMap map;
  private final Findings findings;
  private final List<Probe> probes = new ArrayList<>();
  private int probed;

  /** A check that needs the map as it is at a version. */
  private record Probe(long version, Consumer<VersionedMap> check) {}

  Replay(VersionstampFormat versionstamps, Findings findings) {
    this.findings = findings;
    map = new VersionedMap(versionstamps);
  }

  /** Has a check run when the replay has reached the version. It must not have begun. */
  void at(long version, Consumer<VersionedMap> check) {
    probes.add(new Probe(version, check));
  }

  void check(NavigableMap<Long, Call.Commit> committed, List<Call<?>> calls) {
    for (Call<?> call : calls) {
      if (call instanceof Call.Read read && read.answer instanceof ReadResult.Found found) {
        at(found.version(), _ -> checkRead(read, found));
      }
    }
    probes.sort(Comparator.comparingLong(Probe::version));
    List<Map.Entry<Long, Call.Commit>> order = new ArrayList<>(committed.entrySet());
    long[] oldestNeeded = oldestReadVersions(order);
    for (int i = 0; i < order.size(); i++) {
      long firstVersionstamp = order.get(i).getKey();
      Transaction transaction = order.get(i).getValue().transaction;
      probeThrough(firstVersionstamp - 1);
      map.forgetBefore(Math.min(oldestNeeded[i], firstVersionstamp - 1));
      if (!transaction.isBlind()
          && (map.conflicts(transaction) || map.overlapsClearedRange(transaction))) {
        findings.add(
            Rule.NO_MISSED_CONFLICT,
            "%s committed at %d, though some of %s and %s was written after %d",
            order.get(i).getValue(),
            firstVersionstamp,
            transaction.readKeys(),
            transaction.readRanges(),
            transaction.readVersion());
      }
      map.apply(transaction.mutations(), firstVersionstamp, _ -> {});
    }
    probeThrough(Long.MAX_VALUE);
  }

  private void probeThrough(long version) {
    while (probed < probes.size() && probes.get(probed).version <= version) {
      probes.get(probed++).check.accept(map);
    }
  }

  /** For each place in the order, the oldest read version from there on. */
  private static long[] oldestReadVersions(List<Map.Entry<Long, Call.Commit>> order) {
    long[] oldest = new long[order.size()];
    long soFar = Long.MAX_VALUE;
    for (int i = order.size() - 1; i >= 0; i--) {
      Transaction transaction = order.get(i).getValue().transaction;
      soFar = transaction.isBlind() ? soFar : Math.min(soFar, transaction.readVersion());
      oldest[i] = soFar;
    }
    return oldest;
  }

  private void checkRead(Call.Read read, ReadResult.Found found) {
    List<Page> pages = found.pages();
    if (pages.size() != read.queries.size()) {
      findings.add(Rule.EXACT_READS, "%s got %d pages for %s", read, pages.size(), read.queries);
      return;
    }
    for (int i = 0; i < pages.size(); i++) {
      Query.Scan scan =
          switch (read.queries.get(i)) {
            case Query.Get(Key key) -> new Query.Scan(new Range(key, key.successor()), 1);
            case Query.Scan asked -> asked;
          };
      Page page = pages.get(i);
      List<Row> expected = map.scan(scan.range(), scan.limit() + 1, found.version());
      if (!isPageOf(page, expected, scan.limit()) || !keepsTo(scan.maxBytes(), page, expected)) {
        findings.add(
            Rule.EXACT_READS,
            "%s of %s got %s%s, but the range starts with %s",
            read,
            read.queries.get(i),
            describe(page.rows()),
            page.more() ? " and more" : "",
            describe(expected));
      }
    }
  }

  static boolean isPageOf(Page page, List<Row> expected, int limit) {
    int size = page.rows().size();
    if (size > Math.min(limit, expected.size())) {
      return false;
    }
    for (int i = 0; i < size; i++) {
      Row row = page.rows().get(i);
      if (!row.key().equals(expected.get(i).key())
          || !Arrays.equals(row.value(), expected.get(i).value())) {
        return false;
      }
    }
    return page.more() ? size > 0 || page.nextRowBytes() > 0 : size == expected.size();
  }

  /** Whether its rows fit, and any row that it says did not is the next one, and does not. */
  private static boolean keepsTo(int maxBytes, Page page, List<Row> expected) {
    int size = page.rows().size();
    long bytes = page.rows().stream().mapToLong(Row::sizeBytes).sum();
    return bytes <= maxBytes
        && (page.nextRowBytes() == 0
            || (size < expected.size()
                && page.nextRowBytes() == expected.get(size).sizeBytes()
                && bytes + page.nextRowBytes() > maxBytes));
  }

  static List<String> describe(List<Row> rows) {
    return rows.stream()
        .map(row -> "%s=#%x".formatted(row.key(), Arrays.hashCode(row.value())))
        .toList();
  }
}
