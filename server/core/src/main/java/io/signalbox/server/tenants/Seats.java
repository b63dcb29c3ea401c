package io.signalbox.server.tenants;

import static java.util.Objects.requireNonNull;

import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.SeatTable;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.tree.Wants;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.UnitOfWork;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Decides which sessions a limit has room for. They are counted in the store, so the count is exact
 * for the whole cluster, and includes sessions that are not connected just now. All of a server's
 * claims on one limit share a transaction, on a loop that serves no connection.
 */
public final class Seats {
  private static final int MAX_CLAIMS = 1000;
  private static final int MAX_FREED = 10_000;

  /** Bounds what clients cost who keep asking when there is no room. */
  private static final Duration REST_PER_SEAT_SEARCHED = Duration.ofNanos(50_000);

  /**
   * A session's request to be counted.
   *
   * @param version one that shows the session
   * @param isOwed whether it is granted even if there is no room
   * @param answer is called on the loop of the seats
   */
  public record Claim(long session, long version, boolean isOwed, Consumer<Boolean> answer) {}

  private final StoreContext context;

  /** Has the limits that are being worked on. The connections bound the claims. */
  private final Map<ActiveLimit, Queue<Claim>> waiting = new HashMap<>();

  public Seats(StoreContext context) {
    this.context = context;
  }

  /** Any loop may call it. */
  public void claim(ActiveLimit limit, Claim claim) {
    context
        .loop()
        .execute(
            () -> {
              if (!waiting.containsKey(limit)) {
                context.loop().execute(() -> decideNext(limit));
              }
              waiting.computeIfAbsent(limit, _ -> new ArrayDeque<>()).add(claim);
            });
  }

  private void decideNext(ActiveLimit limit) {
    Queue<Claim> queue = requireNonNull(waiting.get(limit));
    if (queue.isEmpty()) {
      waiting.remove(limit);
    } else {
      List<Claim> claims =
          Stream.generate(queue::remove).limit(Math.min(MAX_CLAIMS, queue.size())).toList();
      context.transactionRunner().submitAlone(new Seating(limit, claims));
    }
  }

  private final class Seating implements UnitOfWork {
    private final ActiveLimit limit;
    private final SeatTable table;
    private final List<Claim> claims;
    private final Set<Long> refused = new HashSet<>();
    private int searched;

    Seating(ActiveLimit limit, List<Claim> claims) {
      this.limit = limit;
      this.table = new SeatTable(limit.rule().subject().id());
      this.claims = claims;
    }

    @Override
    public long minVersion() {
      return claims.stream().mapToLong(Claim::version).max().orElseThrow();
    }

    @Override
    public void prefetch(Wants wants) {
      wants.view().want(table.count());
      claims.forEach(claim -> wants.view().want(table.has(claim.session)));
    }

    @Override
    public void apply(TreeTransaction txn) {
      ReadView view = txn.view();
      long count = view.get(table.count());
      long room = limit.rule().sessions() - count;
      List<Claim> unseated =
          claims.stream().filter(it -> !view.get(table.has(it.session))).toList();
      List<Long> freed = unseated.size() > Math.max(0, room) ? findEnded(view) : List.of();
      Set<Long> given = new LinkedHashSet<>();
      refused.clear();
      for (Claim claim : unseated) {
        (claim.isOwed || given.size() < room + freed.size() ? given : refused).add(claim.session);
      }
      refused.removeAll(given);
      if (!given.isEmpty() || !freed.isEmpty()) {
        table.change(count, given, freed, txn.builder());
      }
    }

    private List<Long> findEnded(ReadView view) {
      List<Long> seated = view.get(table.sessions());
      searched = seated.size();
      List<Long> ended =
          seated.stream()
              .filter(it -> !view.get(view.tables().sessions().state(it)).live())
              .toList();
      return ended.subList(0, Math.min(MAX_FREED, ended.size()));
    }

    @Override
    public void shrink() {
      throw new IllegalStateException("a seating is always small");
    }

    @Override
    public void done(long version) {
      refused.forEach(_ -> limit.noteSessionRefused());
      claims.forEach(claim -> claim.answer.accept(!refused.contains(claim.session)));
      context
          .loop()
          .schedule(REST_PER_SEAT_SEARCHED.multipliedBy(searched), () -> decideNext(limit));
    }
  }
}
