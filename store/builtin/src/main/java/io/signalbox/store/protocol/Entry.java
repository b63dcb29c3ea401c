package io.signalbox.store.protocol;

import io.signalbox.store.layout.Layout;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * One entry of the order log. It orders some bundles, or changes the layout, or merely marks time.
 * It never holds a key or a value.
 *
 * @param body its bundles, still encoded, since a log keeps many entries and seldom looks into
 *     them. An entry with a layout has no bundles, and may have a {@link Forfeit} in their place.
 * @param hasCounts whether anyone may ask it for the sum of a count, even one that is zero
 * @param layout in force for the entries after this one
 */
public record Entry(
    Position position, ByteBuffer body, boolean hasCounts, Optional<Layout> layout) {
  private static final RecordCodec<Body> BODIES = new RecordCodec<>(Body.class);

  /** About what an entry takes in memory, besides its body. */
  private static final int OVERHEAD_BYTES = 160;

  private static final ByteBuffer NO_BUNDLES = BODIES.encode(new Body(List.of()));

  private record Body(List<OrderedBundle> bundles) {}

  public static Entry of(Position position, List<OrderedBundle> bundles, boolean hasCounts) {
    ByteBuffer body = ByteWriter.copyOf(BODIES.encode(new Body(bundles)));
    return new Entry(position, body, hasCounts, Optional.empty());
  }

  public static Entry empty(Position position) {
    return of(position, List.of(), false);
  }

  public static Entry of(Position position, Layout layout) {
    return new Entry(position, BODIES.encode(new Body(List.of())), false, Optional.of(layout));
  }

  /** It has a layout too, because nodes change what they hold only at such an entry. */
  public static Entry of(Position position, Layout layout, Forfeit forfeit) {
    return new Entry(
        position, BODIES.encode(new Body(forfeit.asBundles())), false, Optional.of(layout));
  }

  public long round() {
    return position.round();
  }

  /** Whether it merely marks time. */
  public boolean isEmpty() {
    return layout.isEmpty() && body.equals(NO_BUNDLES);
  }

  public List<OrderedBundle> bundles() {
    return layout.isPresent() ? List.of() : BODIES.decode(body).bundles;
  }

  public Optional<Forfeit> forfeit() {
    return layout
        .filter(_ -> !body.equals(NO_BUNDLES))
        .map(_ -> Forfeit.of(BODIES.decode(body).bundles));
  }

  /** What this counts for against any bound on entries. */
  public int weight() {
    return OVERHEAD_BYTES + body.remaining();
  }
}
