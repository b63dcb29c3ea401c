# What `bin/signalbox` builds, and when

The script must build when needed, yet a cluster calls it a dozen times at once, the system tests
call it while Maven is running them, and other machines get a copy with no Maven at all.

- **Checksums, not times.** A copy or a checkout changes times. The build's folder in `dist/` is
  named after a checksum of the sources, so "is it built?" is "does that folder exist?".
- **A private copy.** Building in the work tree would rewrite `target/` under the Maven that is
  running the tests. The script builds a copy in a temporary folder, and publishes it with one
  rename. That gives up incremental builds: a whole one took 4 s on 32 cores when this was written.
- **ZGC for nodes.** A stalled lane stalls every write, and the goal is a p99 of 25 ms, so the
  default is the collector without long pauses. That was reasoning, and [was measured later](the-slowest-machine.md). It costs
  compressed pointers and some throughput, and `SIGNALBOX_JAVA_OPTS=-XX:+UseG1GC` tries the other.
- **A small initial heap.** A server took 1.4 s to listen under ZGC and 0.7 s under G1. ZGC commits
  the whole initial heap at once, and the default is a 64th of the machine: 2 GB for each node here.
  With `-Xms64m` it took 0.7 s. The price showed at once under load: a profile caught a loop stalled
  for 280 ms while it grew the heap. So nodes now
  [take their heap before they serve](taking-the-heap.md).
