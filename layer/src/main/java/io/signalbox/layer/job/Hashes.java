package io.signalbox.layer.job;

/** Hashes on which all servers agree. */
final class Hashes {
  private Hashes() {}

  /** Spreads every bit of the input over the output: the finisher of SplitMix64. */
  static long mix(long bits) {
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
