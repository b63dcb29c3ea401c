package io.signalbox.bench.survey;

import java.util.List;

/** What a listing must hold, in any order. It checks one without sorting, which would be timed. */
record Names(int count, long digest) {
  static final Names NONE = new Names(0, 0);

  static Names of(List<String> names) {
    long digest = 0;
    for (String name : names) {
      digest += digestOf(name);
    }
    return new Names(names.size(), digest);
  }

  Names with(String name) {
    return new Names(count + 1, digest + digestOf(name));
  }

  Names without(String name) {
    return new Names(count - 1, digest - digestOf(name));
  }

  /** Not linear, so that two wrong names do not make up for each other. */
  private static long digestOf(String name) {
    long spread = name.hashCode() * 0x9E3779B97F4A7C15L;
    return (spread ^ (spread >>> 29)) * 0xBF58476D1CE4E5B9L;
  }
}
