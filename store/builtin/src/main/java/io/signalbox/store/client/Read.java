package io.signalbox.store.client;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Key;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Row;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.LookupFormat;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Rounds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One call to read, while its pages are gathered. Any loop may make it, and then it belongs to the
 * dispatcher's. See {@link Reads}.
 */
public final class Read {
  private static final int NOT_SPLIT = -1;

  final List<Query> queries;
  final Consumer<ReadResult> done;
  long deadlineNanos;

  /** Empty while it is a fresh read on its first pass. */
  OptionalLong version;

  /** What the poll has found, for a fresh read. */
  Optional<Position> fresh = Optional.empty();

  int pass;
  int unanswered = NOT_SPLIT;
  boolean ended;

  private final Page[] pages;
  private @Nullable EncodedQueries encoded;

  /** The rounds at which all the answers so far are right. */
  private Optional<Span> span = Optional.empty();

  /** Rounds in the log of one term's leader. */
  record Span(int term, long firstRound, long lastRound) {
    static final Span NONE = new Span(0, Long.MAX_VALUE, 0);

    boolean isWithin(Span other) {
      return term == other.term && firstRound >= other.firstRound && lastRound <= other.lastRound;
    }

    Span intersect(Span other) {
      return term != other.term
          ? NONE
          : new Span(
              term, Math.max(firstRound, other.firstRound), Math.min(lastRound, other.lastRound));
    }
  }

  /** One of {@link LookupFormat}'s answers. It has rows only if its kind says so. */
  record Answer(byte kind, Page page, Span span) {}

  public Read(OptionalLong version, List<Query> queries, Consumer<ReadResult> done) {
    this.version = version;
    this.queries = queries;
    this.done = done;
    this.pages = new Page[queries.size()];
    this.unanswered = queries.isEmpty() ? 0 : NOT_SPLIT;
  }

  /** Its maker should call this first, unless no node has spoken yet and there is no hasher. */
  public void encode(KeyHasher hasher) {
    if (encoded == null) {
      encoded = new EncodedQueries(queries, hasher);
    }
  }

  EncodedQueries encoded() {
    return requireNonNull(encoded);
  }

  /** A scan across groups has been answered by every partition, and only its whole can be cut. */
  public static ReadResult withinLimits(List<Query> queries, ReadResult result) {
    for (int i = 0; result instanceof ReadResult.Found found && i < queries.size(); i++) {
      if (queries.get(i) instanceof Query.Scan scan && scan.maxBytes() != Query.Scan.ANY_BYTES) {
        found.pages().set(i, found.pages().get(i).within(scan.maxBytes()));
      }
    }
    return result;
  }

  Answer parse(int index, ByteBuffer in) {
    byte kind = in.get();
    Span said = Span.NONE;
    if (kind == LookupFormat.UNCHANGED) {
      said = new Span((int) Codec.number(in), Codec.number(in), Codec.number(in));
      kind = in.get();
    }
    Page page = Page.EMPTY;
    if (kind == LookupFormat.ROWS && encoded().groupScanned(index) instanceof Key ofGroup) {
      page = LookupFormat.rowsInPlace(in, ofGroup);
    } else if (kind == LookupFormat.VALUE && queries.get(index) instanceof Query.Get get) {
      byte[] value = Codec.valueOrNull(in);
      page = value == null ? page : new Page(List.of(new Row(get.key(), value)), false);
    } else if (kind == LookupFormat.ROWS && queries.get(index) instanceof Query.Scan) {
      page = LookupFormat.rows(in, new byte[0]);
    } else {
      Codec.require(
          kind == LookupFormat.TOO_OLD
              || kind == LookupFormat.ELSEWHERE
              || kind == LookupFormat.BUSY,
          "a page");
    }
    return new Answer(kind, page, said);
  }

  void add(int index, Answer answer) {
    unanswered--;
    pages[index] = pages[index] == null ? answer.page : merge(index, pages[index], answer.page);
    if (version.isEmpty() && (span.isEmpty() || !span.get().isWithin(answer.span))) {
      span = Optional.of(span.map(answer.span::intersect).orElse(answer.span));
    }
  }

  /** Present once it has all its pages, at one version that will do. */
  Optional<ReadResult> result() {
    if (unanswered != 0 || (version.isEmpty() && (fresh.isEmpty() || mustReadAgain()))) {
      return Optional.empty();
    }
    long at = version.orElseGet(() -> Rounds.version(freshRound()));
    return Optional.of(new ReadResult.Found(at, Arrays.asList(pages)));
  }

  /** Whether the answers of a first pass are right at no fresh round. */
  boolean mustReadAgain() {
    return version.isEmpty()
        && fresh.isPresent()
        && span.filter(it -> it.term != fresh.get().term() || freshRound() > it.lastRound)
            .isPresent();
  }

  void startAgain() {
    version = OptionalLong.of(Rounds.version(fresh.orElseThrow().round()));
    pass++;
    unanswered = NOT_SPLIT;
    Arrays.fill(pages, null);
  }

  /** An answer's first round has been applied by the node that gave it, and so is committed. */
  private long freshRound() {
    return Math.max(fresh.orElseThrow().round(), span.map(Span::firstRound).orElse(0L));
  }

  /** Rows after the end of a page that has more may have others before them, so they must go. */
  private Page merge(int index, Page first, Page second) {
    List<Row> rows = new ArrayList<>(first.rows());
    rows.addAll(second.rows());
    rows.sort(Comparator.comparing(Row::key));
    for (Page page : List.of(first, second)) {
      if (page.more()) {
        Key last = page.rows().getLast().key();
        rows.removeIf(row -> row.key().compareTo(last) > 0);
      }
    }
    int limit = ((Query.Scan) queries.get(index)).limit();
    return new Page(
        rows.subList(0, Math.min(limit, rows.size())),
        first.more() || second.more() || rows.size() > limit);
  }
}
