package io.signalbox.store.order;

import io.signalbox.store.protocol.Entry;
import io.signalbox.store.protocol.Forfeit;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.OrderMessage.AskForfeit;
import io.signalbox.store.protocol.Position;
import java.util.Collections;
import java.util.Optional;

/** The leader's part in a {@link Forfeit}: first its notice, and then the forfeit or nothing. */
final class Forfeiter {
  /** A notice holds up all checkpoints, so it is closed once nobody has asked for this long. */
  private static final int PATIENCE_VIEWS = 20;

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
        .map(it -> Entry.of(position, log.layout().again(), it.forfeit()));
  }

  private boolean hasNotice(AskForfeit ask) {
    return ask.knownRound() >= noticeRound;
  }

  /** A node that the leader hears is not lost, whatever the replica that asks may think. */
  private boolean isWarranted(Forfeit forfeit, GossipView view) {
    return !forfeit.isNotice()
        && forfeit.silent().stream().allMatch(view::isSilent)
        && Collections.disjoint(
            forfeit.partitions(),
            log.entries().partitionsWithout(forfeit.bundles().getFirst(), Long.MAX_VALUE));
  }
}
