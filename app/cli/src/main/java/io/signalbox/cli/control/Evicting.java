package io.signalbox.cli.control;

import io.signalbox.cli.common.Table;
import io.signalbox.data.control.Controls;
import io.signalbox.data.control.LockHolder;
import io.signalbox.server.schema.nodes.Ids;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import java.util.Optional;
import java.util.function.BiFunction;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the two commands share that take a session from its client. */
final class Evicting {
  /**
   * The result as JSON has it.
   *
   * @param now whether the ephemerals go at once, and not by expiry
   */
  record Shown(
      String session,
      int timeoutMillis,
      boolean now,
      Optional<String> node,
      Optional<String> czxid) {}

  @Mixin private Ordering ordering;

  /**
   * Frees the locks a timeout sooner. It is off because a holder that is paused or cut off then
   * shares its lock with the next. Give it if you know that the process is dead, or if what the
   * lock guards checks a fencing token. See journal/decisions/sessions/taking-a-lock-away.md.
   */
  @Option(
      names = "--now",
      description =
          "Delete its ephemerals at once. A client that has not heard yet still takes its locks for held.")
  private boolean now;

  void evict(BiFunction<Controls, Boolean, Controls.Evicted> order) {
    Controls.Evicted evicted = ordering.give(controls -> order.apply(controls, now));
    Optional<LockHolder> holder = evicted.holder();
    String session = Ids.text(evicted.session());
    ordering.print(
        new Shown(
            session,
            evicted.timeoutMillis(),
            now,
            holder.map(LockHolder::node),
            holder.map(it -> Ids.text(it.czxid()))),
        "Evicted the session %s%s.\nIts ephemerals go %s."
            .formatted(
                session,
                holder.map(it -> ", which held " + Table.cell(it)).orElse(""),
                now
                    ? "now"
                    : "when it expires, in about %d s"
                        .formatted(
                            Math.ceilDiv(
                                ExpiryIndex.lifetimeNanos(evicted.timeoutMillis()),
                                1_000_000_000))));
  }
}
