package io.signalbox.bench.net;

/**
 * Something whose state has left the processor's cache, and will soon be needed. A tight loop over
 * many of them waits for all their misses at once, where the work itself would wait for each in
 * turn (journal/decisions/testing/a-generator-that-misses-less.md).
 */
public interface Prefetchable {
  /**
   * Reads some of each object that it will need, and changes nothing. The result means nothing, but
   * must be stored, or the compiler would drop the reads.
   */
  long prefetch();
}
