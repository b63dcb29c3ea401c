/**
 * Answers clients' reads. {@link Reads} gathers all that a loop is asked in one turn into one
 * {@link ReadBatch}, which makes one trip to the store. The few that need more are each a {@link
 * HeavyRead}.
 */
@NullMarked
package io.signalbox.server.read;

import org.jspecify.annotations.NullMarked;
