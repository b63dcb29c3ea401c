package io.signalbox.server.report;

import java.util.Collection;
import java.util.Comparator;

/**
 * What some clients asked for and were sent: a count while it is gathered, and then a rate. Each
 * step of a multi counts as a request, and a check as a read.
 *
 * @param bytes of requests, replies and events
 * @param watches that were asked for
 * @param events that watches sent
 */
public record Load(double reads, double writes, double bytes, double watches, double events) {
  public static final Load NONE = new Load(0, 0, 0, 0, 0);

  /** One way to tell the busier of two loads. */
  public enum Measure {
    REQUESTS,
    READS,
    WRITES,
    BYTES,
    WATCHES,
    EVENTS
  }

  public double of(Measure measure) {
    return switch (measure) {
      case REQUESTS -> reads + writes;
      case READS -> reads;
      case WRITES -> writes;
      case BYTES -> bytes;
      case WATCHES -> watches;
      case EVENTS -> events;
    };
  }

  public static Comparator<Load> busiestFirst(Measure measure) {
    return Comparator.<Load>comparingDouble(it -> it.of(measure))
        .thenComparingDouble(Load::bytes)
        .reversed();
  }

  public static Load sum(Collection<Load> loads) {
    return loads.stream().reduce(NONE, Load::plus);
  }

  public Load plus(Load more) {
    return new Load(
        reads + more.reads,
        writes + more.writes,
        bytes + more.bytes,
        watches + more.watches,
        events + more.events);
  }

  Load times(double factor) {
    return new Load(
        reads * factor, writes * factor, bytes * factor, watches * factor, events * factor);
  }

  /** Whether it is more by any measure. */
  boolean exceeds(Load other) {
    return reads > other.reads
        || writes > other.writes
        || bytes > other.bytes
        || watches > other.watches
        || events > other.events;
  }
}
