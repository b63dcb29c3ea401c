/**
 * Makes transactions durable. A {@link Lane} is one node's share of one Raft log: its {@code
 * Leader} batches them, {@code Consensus} runs MicroRaft, a {@code LaneLog} has the files, and
 * {@code Rejoin} comes before all that after a start.
 */
package io.signalbox.store.lane;
