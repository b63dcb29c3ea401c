package io.signalbox.server.txn;

import io.signalbox.contract.Range;
import io.signalbox.server.quota.SubtreeCount;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.nodes.Quotas;
import io.signalbox.server.schema.nodes.Usage;
import io.signalbox.server.schema.nodes.UsageLogs;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Counts one quota's subtree, and corrects its counters. It knows both as of the same version.
 * Their difference is then an error that later writes have not changed, so it can be added without
 * conflicting with any of them.
 *
 * <p>A subtree may be too large to read before the version is too old, and such a count corrects
 * nothing. If the counters are in doubt, it is done again with the quota's {@linkplain UsageLogs
 * log} open. At each change of version, that says what has become of the part that is counted.
 */
public final class QuotaRecount {
  /** A count that is so far behind the writers is given up, so that their log stays bounded. */
  private static final int MAX_PAGES_BEHIND = 1000;

  private record Moment(long version, Quotas.Baseline baseline, boolean isLogged, Usage counters) {}

  private final StoreContext context;
  private final Quotas table;
  private final String path;
  private final Consumer<Usage> counted;

  /** The count is given once any correction has been made. */
  public QuotaRecount(StoreContext context, String path, Consumer<Usage> counted) {
    this.context = context;
    this.table = context.tables().quotas();
    this.path = path;
    this.counted = counted;
  }

  public void start() {
    look(now -> new Walk(now).start());
  }

  /** Only for a quota that is there, and whose counters are in doubt. */
  public void startUnlessCounted() {
    look(
        now -> {
          if (now.isLogged || (now.baseline.versionstamp() != 0 && !now.baseline.isCounted())) {
            new Walk(now).start();
          } else {
            counted.accept(now.counters);
          }
        });
  }

  private void look(Consumer<Moment> then) {
    context
        .readRunner()
        .read(
            ReadRunner.FRESH,
            () -> true,
            at ->
                new Moment(
                    at.version(),
                    at.get(table.baseline(path)),
                    at.get(table.logs().isOpen(path)),
                    table.usage(path, at)),
            then);
  }

  private final class Walk {
    private final SubtreeCount count = new SubtreeCount(path);

    /** The last at which all that had been counted was right. */
    private Moment moment;

    /** What the log says was written to nodes that had been counted. */
    private Usage writtenBehind = Usage.ZERO;

    private boolean isGivenUp;

    Walk(Moment start) {
      moment = start;
    }

    void start() {
      var paced = new PacedCount(context, count, _ -> !isGivenUp, this::conclude);
      (moment.isLogged ? paced.renewedBy(this::renew) : paced).start(moment.version);
    }

    private void renew(LongConsumer goOn) {
      look(
          now ->
              new CatchUp(now, goOn).read(table.logs().between(path, moment.version, now.version)));
    }

    private void conclude(long lastVersion) {
      Usage total = count.total().plus(writtenBehind);
      Usage error = total.minus(moment.counters);
      boolean wasCounted = moment.baseline.isCounted() && !moment.isLogged;
      if (isGivenUp) {
        close(into -> table.doubt(path, into), moment.counters);
      } else if (wasCounted && error.equals(Usage.ZERO)) {
        counted.accept(total);
      } else if (lastVersion == moment.version) {
        close(into -> table.correct(path, error, into), total);
      } else {
        look(
            now -> {
              if (wasCounted && !now.counters.equals(moment.counters)) {
                counted.accept(now.counters);
              } else {
                write(into -> table.openLog(path, into), QuotaRecount.this::startUnlessCounted);
              }
            });
      }
    }

    private void close(Consumer<TransactionBuilder> verdict, Usage usage) {
      write(
          moment.isLogged ? verdict.andThen(into -> table.closeLog(path, into)) : verdict,
          () -> counted.accept(usage));
    }

    /** Another baseline shows a new quota, a doubt, another recount, or an earlier attempt. */
    private void write(Consumer<TransactionBuilder> change, Runnable then) {
      Quotas.Baseline expected = moment.baseline;
      UnitOfWork amendment =
          UnitOfWork.transact(
              moment.version,
              view -> view.get(table.baseline(path)),
              (now, txn) -> {
                if (now.versionstamp() != 0 && now.equals(expected)) {
                  change.accept(txn.builder());
                }
              },
              (_, _) -> then.run());
      context.transactionRunner().submit(amendment);
    }

    /**
     * Brings the count to a later moment, or gives it up if the log does not explain the counters.
     */
    private final class CatchUp {
      private final Predicate<String> isPassed = count.passed();
      private final Moment goal;
      private final LongConsumer goOn;
      private Usage explained = moment.counters;
      private int pages;

      CatchUp(Moment goal, LongConsumer goOn) {
        this.goal = goal;
        this.goOn = goOn;
      }

      void read(Range rest) {
        context
            .readRunner()
            .read(
                goal.version,
                () -> true,
                at -> at.get(table.logs().page(rest)),
                page -> take(page, rest));
      }

      private void take(List<UsageLogs.Entry> page, Range rest) {
        for (UsageLogs.Entry entry : page) {
          explained = explained.plus(entry.change());
          if (isPassed.test(entry.path())) {
            writtenBehind = writtenBehind.plus(entry.change());
          }
        }
        boolean hasMore = page.size() == UsageLogs.PAGE_ENTRIES;
        if (hasMore && ++pages < MAX_PAGES_BEHIND) {
          read(rest.after(page.getLast().key()));
          return;
        }
        isGivenUp |=
            hasMore || !explained.equals(goal.counters) || !goal.baseline.equals(moment.baseline);
        if (!isGivenUp) {
          moment = goal;
        }
        goOn.accept(goal.version);
      }
    }
  }
}
