package io.signalbox.cli.monitor;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;

/** Keeps out of the log what a library calls an error, and nobody need act on. */
public final class FalseAlarms extends Filter<ILoggingEvent> {
  /**
   * Raft's timer to retry a handover outlives the handover. If the node has been elected again by
   * then, the retry says this and does nothing.
   */
  private static final String LATE_RETRY = "no leadership transfer state";

  @Override
  public FilterReply decide(ILoggingEvent event) {
    return event.getLoggerName().startsWith("io.microraft")
            && String.valueOf(event.getMessage()).contains(LATE_RETRY)
        ? FilterReply.DENY
        : FilterReply.NEUTRAL;
  }
}
