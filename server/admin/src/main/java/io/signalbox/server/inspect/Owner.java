package io.signalbox.server.inspect;

import io.signalbox.server.peers.InspectionFailure;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.nodes.Ids;
import io.signalbox.server.schema.sessions.SessionState;
import java.util.List;
import java.util.Optional;

/**
 * A session's record, and a page of its ephemerals. A page is named by its place, since the name
 * before it might be hidden from the viewer. Every method may miss.
 *
 * @param count of all its ephemerals, if they have been counted
 */
record Owner(SessionState state, List<String> page, boolean hasMore, Optional<Integer> count) {
  private static final int PAGE = 500;

  /** What one look may hold of the heap. */
  private static final long MAX_BYTES = 32 << 20;

  static Owner of(ReadView view, long session, int skipped) {
    return read(view, session, skipped, (int) Math.min(Integer.MAX_VALUE, skipped + PAGE + 1L));
  }

  static Owner counted(ReadView view, long session, int skipped) {
    return read(view, session, skipped, Integer.MAX_VALUE);
  }

  private static Owner read(ReadView view, long session, int skipped, int limit) {
    SessionState state = view.get(view.tables().sessions().state(session));
    if (state == SessionState.NONE) {
      throw new InspectionFailure(
          InspectionFailure.Kind.NOT_FOUND,
          "there is no session " + Ids.text(session) + ": it has ended, or never was");
    }
    List<String> paths =
        Optional.of(
                view.weigh(
                    MAX_BYTES, it -> it.get(it.tables().nodes().ephemerals(session, "", limit))))
            .filter(it -> !it.isOverweight())
            .orElseThrow(InspectionFailure::tooMuch)
            .result();
    return new Owner(
        state,
        paths.stream().skip(skipped).limit(PAGE).toList(),
        paths.size() - skipped > PAGE,
        Optional.of(paths.size()).filter(count -> count < limit));
  }
}
