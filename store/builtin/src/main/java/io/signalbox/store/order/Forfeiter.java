package io.signalbox.store.order;

import io.signalbox.store.protocol.Entry;
import io.signalbox.store.protocol.Forfeit;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.OrderMessage.AskForfeit;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Rounds;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Optional;
import java.util.stream.IntStream;

/** The leader's part in a {@link Forfeit}: first its notice, and then the forfeit or nothing. */
final class Forfeiter {
  /** A notice holds up all checkpoints, so it is closed once nobody has asked for this long. */
  private static final int PATIENCE_VIEWS = 20;

  /** So many fit in an entry. Any earlier ones are left to the next forfeit. */
  private static final int MAX_BUNDLES = 200_000;

  private final OrderLog log;
  private Optional<AskForfeit> asked = Optional.empty();
  private Optional<AskForfeit> warranted = Optional.empty();
  private long viewsUnasked;
  private long noticeRound;

  Forfeiter(OrderLog log) {
    this.log = log;
  }

  /** A replica that is behind must not crowd out one that has the notice. */
  void onAsk(AskForfeit ask) {
    if (hasNotice(ask) || asked.filter(this::hasNotice).isEmpty()) {
      asked = Optional.of(ask);
    }
  }

  void onView(GossipView view) {
    warranted = asked.filter(it -> isWarranted(it.forfeit(), view));
    asked = Optional.empty();
    viewsUnasked = warranted.isPresent() ? 0 : viewsUnasked + 1;
  }

  /** The entry to append, if any. The last layout and an entry of this term must have committed. */
  Optional<Entry> next(Position position) {
    if (!log.entries().hasOpenNotice(log.commitRound())) {
      warranted.ifPresent(_ -> noticeRound = position.round());
      return warranted.map(it -> Entry.of(position, log.layout().again(), it.forfeit().notice()));
    } else if (viewsUnasked > PATIENCE_VIEWS) {
      return Optional.of(Entry.of(position, log.layout().again()));
    }
    return warranted
        .filter(this::hasNotice)
        .map(it -> Entry.of(position, log.layout().again(), widened(it.forfeit())));
  }

  /** Of every partition, and of every bundle from the first that is lost to the end of the log. */
  private Forfeit widened(Forfeit lost) {
    ArrayDeque<Long> bundles = new ArrayDeque<>();
    for (Entry entry :
        log.entries().between(lost.firstRound() - 1, log.last().round(), Long.MAX_VALUE)) {
      entry
          .bundles()
          .forEach(it -> bundles.add(Rounds.versionstamp(entry.round(), it.firstPosition())));
    }
    // Those that an earlier forfeit has need no room here.
    bundles.removeIf(
        it ->
            log.entries().partitionsWithout(it, Long.MAX_VALUE).stream().distinct().count()
                == log.layout().partitions());
    return new Forfeit(
        lost.silent(),
        IntStream.range(0, log.layout().partitions()).boxed().toList(),
        bundles.stream().skip(Math.max(0, bundles.size() - MAX_BUNDLES)).toList());
  }

  private boolean hasNotice(AskForfeit ask) {
    return ask.knownRound() >= noticeRound;
  }

  /** A node that the leader hears is not lost, whatever the replica that asks may think. */
  private boolean isWarranted(Forfeit forfeit, GossipView view) {
    return !forfeit.isNotice()
        && forfeit.silent().stream().allMatch(view::isSilent)
        && forfeit.firstRound() > log.entries().base().round()
        && view.partitionsWithNoCopyBefore(forfeit.firstRound()) == 0
        && Collections.disjoint(
            forfeit.partitions(),
            log.entries().partitionsWithout(forfeit.bundles().getFirst(), Long.MAX_VALUE));
  }
}
