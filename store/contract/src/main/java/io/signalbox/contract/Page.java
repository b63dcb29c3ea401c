package io.signalbox.contract;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to one {@link Query}.
 *
 * @param more whether the range may have rows after these; if so, there is at least one here, or
 *     the next one did not fit
 * @param nextRowBytes the size of the row that did not fit in {@link Query.Scan#maxBytes}, or zero
 *     if the page ends for another reason
 */
public record Page(List<Row> rows, boolean more, int nextRowBytes) {
  public static final Page EMPTY = new Page(List.of(), false);

  public Page(List<Row> rows, boolean more) {
    this(rows, more, 0);
  }

  /** The sum of its rows' {@linkplain Row#sizeBytes sizes}. */
  public int sizeBytes() {
    if (rows instanceof MessageRows lying) {
      return lying.sizeBytes();
    }
    int bytes = 0;
    for (int i = 0; i < rows.size(); i++) {
      bytes += rows.get(i).sizeBytes();
    }
    return bytes;
  }

  /** As much of it as fits. */
  public Page within(int maxBytes) {
    long bytes = 0;
    for (int i = 0; i < rows.size(); i++) {
      bytes += rows.get(i).sizeBytes();
      if (bytes > maxBytes) {
        return new Page(List.copyOf(rows.subList(0, i)), true, rows.get(i).sizeBytes());
      }
    }
    return this;
  }

  /** The value that a {@link Query.Get} found, or null. */
  public byte @Nullable [] value() {
    return rows.isEmpty() ? null : rows.getFirst().value();
  }
}
