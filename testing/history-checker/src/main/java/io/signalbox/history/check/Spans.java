package io.signalbox.history.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Some stretches of a history's time. */
final class Spans {
  static final Spans NONE = of(Stream.empty());
  static final Spans ALWAYS = of(Stream.of(new Span(0, Session.NEVER)));

  /** It may end {@linkplain Session#NEVER never}. */
  record Span(long fromNanos, long toNanos) {
    long nanos() {
      return toNanos - fromNanos;
    }

    Span prolonged(long nanos) {
      return new Span(fromNanos, Math.min(toNanos, Session.NEVER - nanos) + nanos);
    }
  }

  /** In order, and none touches the next. */
  private final List<Span> spans = new ArrayList<>();

  private Spans() {}

  static Spans of(Stream<Span> spans) {
    Spans union = new Spans();
    spans
        .filter(span -> span.nanos() > 0)
        .sorted(Comparator.comparingLong(Span::fromNanos))
        .forEachOrdered(union::append);
    return union;
  }

  /** The gaps of over the given length before, between and after some moments. */
  static Spans gaps(Longs moments, long overNanos) {
    Spans gaps = new Spans();
    long lastNanos = 0;
    for (int i = 0; i <= moments.size(); i++) {
      long nanos = i < moments.size() ? moments.get(i) : Session.NEVER;
      if (nanos - lastNanos > overNanos) {
        gaps.append(new Span(lastNanos, nanos));
      }
      lastNanos = nanos;
    }
    return gaps;
  }

  Stream<Span> stream() {
    return spans.stream();
  }

  Spans or(Spans other) {
    return of(Stream.concat(stream(), other.stream()));
  }

  Spans and(Spans other) {
    return of(stream().flatMap(span -> other.within(span.fromNanos, span.toNanos).stream()));
  }

  Spans without(Spans other) {
    Spans rest = new Spans();
    long fromNanos = 0;
    for (Span span : other.spans) {
      within(fromNanos, span.fromNanos).forEach(rest::append);
      fromNanos = span.toNanos;
    }
    within(fromNanos, Session.NEVER).forEach(rest::append);
    return rest;
  }

  long nanos() {
    return stream().mapToLong(Span::nanos).sum();
  }

  /** How much of the time between two moments lies in none of them. */
  long nanosOutside(long fromNanos, long toNanos) {
    return toNanos - fromNanos - within(fromNanos, toNanos).stream().mapToLong(Span::nanos).sum();
  }

  boolean meet(long fromNanos, long toNanos) {
    return !within(fromNanos, toNanos).isEmpty();
  }

  private List<Span> within(long fromNanos, long toNanos) {
    List<Span> parts = new ArrayList<>();
    for (int i = Search.firstAbove(spans, Span::toNanos, fromNanos);
        fromNanos < toNanos && i < spans.size() && spans.get(i).fromNanos < toNanos;
        i++) {
      Span span = spans.get(i);
      parts.add(new Span(Math.max(fromNanos, span.fromNanos), Math.min(toNanos, span.toNanos)));
    }
    return parts;
  }

  private void append(Span span) {
    if (spans.isEmpty() || spans.getLast().toNanos < span.fromNanos) {
      spans.add(span);
    } else {
      Span last = spans.removeLast();
      spans.add(new Span(last.fromNanos, Math.max(last.toNanos, span.toNanos)));
    }
  }
}
