/**
 * Takes everything out of a store, or puts everything into an empty one, through the contract
 * alone. A {@link io.signalbox.layer.transfer.Backup} does the first and a {@link
 * io.signalbox.layer.transfer.Load} the second. Both deal in {@link
 * io.signalbox.layer.transfer.Item}s, which know nothing of keys.
 */
package io.signalbox.layer.transfer;
