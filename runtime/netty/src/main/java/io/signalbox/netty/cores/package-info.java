/**
 * Where Linux runs a process's loops, and which of them goes first. Start at {@link ThreadPlacer}.
 * See journal/decisions/requests/cores-for-relays.md.
 */
@NullMarked
package io.signalbox.netty.cores;

import org.jspecify.annotations.NullMarked;
