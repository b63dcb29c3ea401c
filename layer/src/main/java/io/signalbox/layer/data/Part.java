package io.signalbox.layer.data;

import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import java.util.List;
import java.util.function.Function;

/**
 * Something that can be read from the store: the first {@code limit} rows of a range, and what they
 * mean. The meaning of no rows must be harmless, since it stands in until the rows have come.
 */
public record Part<T>(Range range, int limit, Function<List<Row>, T> meaning) {
  static final int ALL = Integer.MAX_VALUE;

  /** Two parts that read the same rows are the same part. */
  @Override
  public boolean equals(Object other) {
    return other instanceof Part<?> part && limit == part.limit && range.equals(part.range);
  }

  @Override
  public int hashCode() {
    return range.begin().hashCode();
  }
}
