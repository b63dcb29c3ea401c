package io.signalbox.contract;

import java.util.AbstractList;
import java.util.RandomAccess;

/**
 * Rows of one group that still lie in a message. Each {@link Row} is made only when it is asked
 * for, so a page of any length is two objects on its way from one thread to another. Immutable.
 */
public final class MessageRows extends AbstractList<Row> implements RandomAccess {
  /** Where the rest of its key starts, its length, and the same for its value. */
  public static final int INTS_A_ROW = 4;

  private final byte[] message;
  private final Key ofGroup;
  private final int[] places;

  /** Takes the arrays over. */
  public MessageRows(byte[] message, Key ofGroup, int[] places) {
    this.message = message;
    this.ofGroup = ofGroup;
    this.places = places;
  }

  @Override
  public Row get(int index) {
    int at = INTS_A_ROW * index;
    return new Row(message, ofGroup, places[at], places[at + 1], places[at + 2], places[at + 3]);
  }

  @Override
  public int size() {
    return places.length / INTS_A_ROW;
  }

  int sizeBytes() {
    int bytes = size() * ofGroup.groupLength();
    for (int at = 1; at < places.length; at += 2) {
      bytes += places[at];
    }
    return bytes;
  }
}
