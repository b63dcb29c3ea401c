/**
 * Flow control: how clients share a server's memory and time, by the rule in
 * server/flow-control.md.
 *
 * <p><b>Memory.</b> A server never stops reading a socket for long, since only its frames show that
 * a client is alive. So it counts them instead. Each connection has one {@link Account} of the
 * bytes that it holds, in and out. When a loop's {@link Accounts} add up to too much, a crowd's
 * newest calls are refused, and then the worst holder loses its connection. A large reply can wait,
 * so it is made only when there is room for it.
 *
 * <p><b>Time.</b> Work waits in its loop's {@link Scheduler} before it has a read version, where
 * waiting costs nothing. In the store it would conflict more, and heartbeats would wait behind it.
 * Work is measured in bytes, and is of three classes. None waits for another.
 *
 * <ul>
 *   <li><i>Deadline</i> work decides a session's life: handshakes, and the cleanup of locks. The
 *       slower the store, the more of it may be under way.
 *   <li><i>Ordinary</i> work is a session's batch of reads or of writes. The longer the store's
 *       queue, the less of it may be under way, and the shorter a batch. A store that is slow by
 *       nature gets more instead: see {@link BaseTime}. Reads have room apart from writes, so that
 *       they go on while nothing commits. Pipelines have room apart from single calls, and beside
 *       modest clients they get only as much as keeps those quick. What is quick is found anew in
 *       {@link Lulls}.
 *   <li><i>Bulk</i> work is whatever is large. A few pieces of each size run at a time, the largest
 *       on a loop that serves no connection.
 * </ul>
 *
 * <p>While a class has {@link AdmissionWindow}, to begin is an addition and a comparison. Otherwise
 * clients take turns, byte for byte, so one that asks for little goes first. A client is a session,
 * or a {@link Lane}: a kind of work, which may take only its share of its class. Heartbeats and
 * ticks wait nowhere.
 *
 * <p>Over a store with dear reads, the rooms begin small, and the queries of all this work also
 * keep within a {@link ReadWindow}. Lanes have pieces in proportion to that.
 *
 * <p><b>Limits.</b> Before a batch asks for room, its {@link Throttle} cuts it down to what the
 * operator's limits allow, if any may apply. The loop's {@link Tariff} says what each call costs at
 * which {@link Tap}, and a tap draws its tokens from the server's {@link Bucket} for that rate.
 */
@NullMarked
package io.signalbox.server.flow;

import org.jspecify.annotations.NullMarked;
