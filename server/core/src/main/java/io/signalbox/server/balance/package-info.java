/**
 * Moves clients to other servers, by closing their connections. {@link Balancer} decides when a
 * server sheds, on request or by itself, {@link LoadMonitor} connects that to the server's loops,
 * and an {@link IsolationDetector} notices that the server has lost a store which others have. The
 * {@link OutlierDetector} moves no client, but has a slow server give up its contended nodes.
 */
@NullMarked
package io.signalbox.server.balance;

import org.jspecify.annotations.NullMarked;
