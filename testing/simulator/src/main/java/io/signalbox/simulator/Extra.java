package io.signalbox.simulator;

/** What a cluster in use has, and a plain run has not. Any set of them makes another run. */
enum Extra {
  /** An operator keeps changing limits on rates: see {@link Limiter}. */
  LIMITS,

  /** Servers keep their slow logs, with a low threshold. */
  SLOW_LOG,

  /** One client stays seconds behind its events, and takes a lock meanwhile. */
  SLOW_LISTENER,

  /** Servers share the processes of the first store nodes, if the store is the built-in one. */
  COMBINED
}
