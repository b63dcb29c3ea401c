/**
 * Tells why requests were slow. Each serving loop's {@link io.signalbox.server.slow.SlowSampler}
 * keeps its slowest of each second. The server's {@link io.signalbox.server.slow.SlowLog} then asks
 * how the store's disks and links are, has {@link io.signalbox.server.slow.Blame} find the cause,
 * and keeps the result for a day (journal/decisions/operations/why-was-it-slow.md).
 */
@NullMarked
package io.signalbox.server.slow;

import org.jspecify.annotations.NullMarked;
