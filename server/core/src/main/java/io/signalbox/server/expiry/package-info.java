/**
 * Ends sessions. Start at {@link Timekeeper}, whose ticks drive the rest. A {@link SessionExpirer}
 * finds sessions that have fallen silent, and its {@link CleanupQueue} starts a {@link
 * SessionTermination} for each. That ends the session and deletes its ephemerals, with an {@link
 * EphemeralDeleter} if they are many. A {@link WatchRemoval} comes last.
 */
@NullMarked
package io.signalbox.server.expiry;

import org.jspecify.annotations.NullMarked;
