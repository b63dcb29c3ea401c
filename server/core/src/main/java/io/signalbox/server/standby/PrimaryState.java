package io.signalbox.server.standby;

import io.signalbox.server.archive.StreamState;
import io.signalbox.server.schema.Ancestry;
import io.signalbox.server.schema.ChangeStream.Role;
import io.signalbox.server.schema.Failover;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.RuleTable;
import io.signalbox.server.schema.StandbyTable.Source;
import io.signalbox.server.schema.StandbyTable.State;
import io.signalbox.server.schema.StandbyTable.Trust;
import io.signalbox.server.schema.StandbyTable.Verdict;
import io.signalbox.server.schema.TentativeStop;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a standby needs to know of its primary at one version, besides the changes.
 *
 * @param stoppedFor the stream of the standby whose promotion has stopped it
 * @param tentativeStop as {@link TentativeStop#id}
 */
record PrimaryState(
    StreamState stream,
    Optional<Ancestry> ancestry,
    OptionalLong stoppedFor,
    Optional<Long> tentativeStop,
    long lastOrder,
    int longestTimeoutMillis) {
  static PrimaryState in(ReadView view) {
    return new PrimaryState(
        StreamState.of(Role.STANDBY, view),
        view.get(Ancestry.stored()),
        Failover.stoppedFor(view),
        TentativeStop.id(view),
        view.get(RuleTable.lastOrder()),
        Failover.longestTimeoutMillis(view));
  }

  long version() {
    return stream.version();
  }

  boolean is(Source source) {
    return ancestry.filter(source.ancestry()::isOfTheSameCopyAs).isPresent();
  }

  /** Whether it has every change that the standby lacks. */
  boolean leadsOnFrom(State standby) {
    return stream.hasAllAfter(standby.source().stream(), standby.position());
  }

  /** Whether it keeps a cursor for a standby other than the one that has this source. */
  boolean hasStandbyBesides(Source source) {
    return stream
        .cursor()
        .filter(it -> it.stream() != source.stream() && it.stream() != source.stream() + 1)
        .isPresent();
  }

  Optional<String> whyNotToFollow(Source source) {
    return Optional.empty();
  }

  /** Throws if its history has parted from the one that the standby followed. */
  void requireHistoryOf(State standby) throws Contradiction {
    OptionalLong shared =
        stream.setBackTo(
            standby.source().stream(), standby.position(), standby.standing().cursorZxid());
    if (shared.isPresent()) {
      throw new Contradiction(
          standby.standing().lastChangeZxid() <= shared.getAsLong()
              ? new Verdict(
                  Trust.DIFFERS,
                  "the primary has begun a new history after zxid 0x%x"
                      .formatted(shared.getAsLong()))
              : new Verdict(
                  Trust.FORKED,
                  "the primary may have lost its writes after zxid 0x%x"
                      .formatted(shared.getAsLong())));
    }
  }
}
