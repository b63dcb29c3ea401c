package io.signalbox.store.lane;

import io.signalbox.store.protocol.BatchFormat;
import io.signalbox.store.protocol.Ticket;
import java.nio.ByteBuffer;

/**
 * Transactions from one client that go into a batch together.
 *
 * @param body checked, hashed and laid out as {@link BatchFormat} says
 */
public record Bundle(Ticket ticket, int slots, ByteBuffer body) {}
