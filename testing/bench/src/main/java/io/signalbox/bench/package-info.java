/**
 * {@code signalbox bench}. {@link BenchCommand} lists the workloads, and testing/bench/README.md
 * explains them.
 */
package io.signalbox.bench;
