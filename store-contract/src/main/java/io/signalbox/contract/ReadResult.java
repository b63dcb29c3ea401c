package io.signalbox.contract;

import java.util.List;

/** How a read ended. */
public sealed interface ReadResult {
  /** One page for each query, in the same order. */
  record Found(List<Page> pages) implements ReadResult {}

  /** There is no answer. */
  enum Failed implements ReadResult {
    /** The version can no longer be read. */
    TOO_OLD,
    /** The store could not be reached, or is too busy. */
    UNAVAILABLE
  }
}
