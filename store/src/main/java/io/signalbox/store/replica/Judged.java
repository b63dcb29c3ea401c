package io.signalbox.store.replica;

import io.signalbox.store.protocol.Batch;

/**
 * A batch of a complete round, with the {@link Resolver}'s verdict at each transaction's position.
 */
record Judged(int lane, Batch batch, byte[] verdicts) {}
