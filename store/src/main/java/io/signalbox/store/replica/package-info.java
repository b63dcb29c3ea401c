/**
 * A node's replica of the data, made from what the lanes commit. The {@link Sequencer} merges their
 * batches, the {@code Resolver} judges each transaction, and each {@link Shard} applies those that
 * commit to its {@code Partition}s and answers reads. {@link Checkpoints} saves the result.
 */
package io.signalbox.store.replica;
