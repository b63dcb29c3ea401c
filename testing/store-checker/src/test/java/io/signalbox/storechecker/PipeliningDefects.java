package io.signalbox.storechecker;

import io.signalbox.contract.CountResult;
import io.signalbox.contract.Key;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.storechecker.Defects.Defect;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Ways to break a store's counts, dependent commits and fresh reads. */
final class PipeliningDefects {
  private PipeliningDefects() {}

  static List<Defect> all() {
    return List.of(
        figures("counts nobody", figures -> Collections.nCopies(figures.size(), 0L)),
        figures("gives figures in the wrong order", List::reversed),
        figures("gives no figures", _ -> List.of()),
        recounts("answers zero for a figure that it lost", new CountResult.Found(0)),
        recounts("forgets a figure too soon", CountResult.Failed.FORGOTTEN),
        new Defect("commits a dependent regardless", Rule.DEPENDENT_COMMITS, Independent::new),
        new Defect("reads at a stale version as fresh", Rule.FRESH, StaleFreshRead::new),
        new Defect(
            "names the wrong version of a fresh read", Rule.EXACT_READS, MisnamedVersion::new));
  }

  private static Defect figures(String name, UnaryOperator<List<Long>> rewrite) {
    return new Defect(
        name,
        Rule.COUNTS,
        store ->
            new DefectiveStore(store) {
              @Override
              public Pending commit(Transaction asked, Consumer<Outcome> done) {
                return sound.commit(asked, outcome -> done.accept(rewritten(outcome)));
              }

              private Outcome rewritten(Outcome outcome) {
                return outcome
                            instanceof
                            Outcome.Committed(long versionstamp, long version, var figures)
                        && figures.size() > 1
                        && strikes()
                    ? new Outcome.Committed(versionstamp, version, rewrite.apply(figures))
                    : outcome;
              }
            });
  }

  private static Defect recounts(String name, CountResult lie) {
    return new Defect(
        name,
        Rule.COUNTS,
        store ->
            new DefectiveStore(store) {
              @Override
              public void counted(
                  Key key, long version, long versionstamp, Consumer<CountResult> done) {
                sound.counted(
                    key, version, versionstamp, truth -> done.accept(strikes() ? lie : truth));
              }
            });
  }

  private static final class Independent extends DefectiveStore {
    Independent(Store sound) {
      super(sound);
    }

    @Override
    public Pending commitAfter(Pending earlier, Transaction asked, Consumer<Outcome> done) {
      return strikes() ? sound.commit(asked, done) : sound.commitAfter(earlier, asked, done);
    }
  }

  /** What a replica does that answers from what it has applied, without asking anyone. */
  private static final class StaleFreshRead extends DefectiveStore {
    private long last;

    StaleFreshRead(Store sound) {
      super(sound);
    }

    @Override
    public void readFresh(List<Query> queries, Consumer<ReadResult> done) {
      if (strikes()) {
        sound.read(last, queries, done);
      } else {
        sound.readFresh(
            queries, done.andThen(found -> last = ((ReadResult.Found) found).version()));
      }
    }
  }

  /** Reads at one version, and names a later one. */
  private static final class MisnamedVersion extends DefectiveStore {
    MisnamedVersion(Store sound) {
      super(sound);
    }

    @Override
    public void readFresh(List<Query> queries, Consumer<ReadResult> done) {
      sound.readFresh(
          queries,
          result -> {
            List<Page> pages = ((ReadResult.Found) result).pages();
            sound.freshVersion(
                later -> done.accept(new ReadResult.Found(later.orElseThrow(), pages)));
          });
    }
  }
}
