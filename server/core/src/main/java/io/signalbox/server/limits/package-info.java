/**
 * Bounds what clients leave in a server's memory and in the store for longer than a request. Each
 * session has a share of the {@link WatchBudget} and of the {@link EventBudget}. {@link
 * ServerLimits} holds what a server's loops share.
 */
@NullMarked
package io.signalbox.server.limits;

import org.jspecify.annotations.NullMarked;
