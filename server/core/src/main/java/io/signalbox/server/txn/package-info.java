/**
 * How one loop reads from the store and commits to it. {@link ReadRunner} reads and {@link
 * TransactionRunner} commits, each trying again for as long as its caller wants. The {@link
 * Scheduler} says when a transaction may begin. {@link TailView} holds what the store pushes
 * unasked. Heartbeats, ticks and transfers do not use the runners, and have retry rules of their
 * own.
 */
@NullMarked
package io.signalbox.server.txn;

import io.signalbox.server.flow.Scheduler;
import org.jspecify.annotations.NullMarked;
