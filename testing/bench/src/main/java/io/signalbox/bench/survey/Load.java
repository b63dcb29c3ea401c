package io.signalbox.bench.survey;

/** What one client of a prepared workload does, on a thread of its own. */
interface Load {
  /** Takes note of operations that were due at that time, and have now been answered. */
  interface Answers {
    void add(int operations, long dueNanos);
  }

  /** Returns once all its calls are answered. A later call goes on where this one has ended. */
  void drive(Client client, long endNanos, Answers answers) throws Exception;
}
