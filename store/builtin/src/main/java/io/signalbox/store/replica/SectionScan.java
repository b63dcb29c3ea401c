package io.signalbox.store.replica;

import io.signalbox.runtime.Loop;
import io.signalbox.store.disk.CorruptionException;
import io.signalbox.store.disk.LogScan;
import io.signalbox.store.disk.WriteAheadLog;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.Section;
import io.signalbox.store.protocol.SectionId;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and checks the whole log of sections at a start, a piece at a time. It keeps step with the
 * replay, which takes its sections from the last pieces, so the disk gives each only once. See
 * journal/decisions/store/replaying-on-every-core.md.
 *
 * <p>It belongs to the data loop, and waits for the disk on the loop that syncs.
 */
final class SectionScan {
  private static final Logger LOG = LoggerFactory.getLogger(SectionLog.class);

  /** A piece is this part of the cache, which has nothing in it yet. */
  private static final int PIECES_PER_CACHE = 4;

  private static final int PIECES_AHEAD = 3;

  /** Sections are ordered about as they were logged. Any that is older is read again. */
  private static final int PIECES_KEPT = 2;

  /** About what a section takes in the heap, besides its bytes. */
  private static final int OVERHEAD_BYTES = 512;

  /** A node that has just started hears its peers one by one, and they may be electing a leader. */
  private static final int PATIENCE_TICKS = 10;

  private final NodeContext context;
  private final Loop diskLoop;
  private final WriteAheadLog wal;
  private final boolean hasPeers;
  private final Consumer<Found> index;
  private final Runnable onPiece;
  private final Runnable onEnd;
  private final ArrayDeque<Piece> ahead = new ArrayDeque<>();
  private final ArrayDeque<Map<SectionId, Section>> kept = new ArrayDeque<>();

  private int awaitedTicks;

  // Both loops use these.
  private volatile boolean isHurried;
  private volatile boolean isDamaged;

  // These belong to the loop that waits for the disk.
  private @Nullable LogScan scan;
  private List<Unparsed> unparsed = List.of();
  private boolean isRead;

  /** A scan that is hurried leaves the section out. */
  record Found(
      WriteAheadLog.Location location,
      SectionId id,
      long lastPeriod,
      int bytes,
      Optional<Section> section) {}

  private record Unparsed(WriteAheadLog.Location location, ByteBuffer frame) {}

  private record Piece(List<Found> found, boolean isLast) {}

  /**
   * @param onPiece runs when there is another to {@link #take}
   * @param onEnd runs once all are in the index, and the log is repaired if the node has peers
   */
  SectionScan(
      NodeContext context,
      Loop diskLoop,
      WriteAheadLog wal,
      boolean hasPeers,
      Consumer<Found> index,
      Runnable onPiece,
      Runnable onEnd) {
    this.context = context;
    this.diskLoop = diskLoop;
    this.wal = wal;
    this.hasPeers = hasPeers;
    this.index = index;
    this.onPiece = onPiece;
    this.onEnd = onEnd;
  }

  void begin() {
    for (int piece = 0; piece < PIECES_AHEAD; piece++) {
      diskLoop.execute(this::readPiece);
    }
  }

  /** It hurries if the store waits for this node, and would not if the scan were over. */
  void tick(boolean isAwaited) {
    awaitedTicks = isAwaited ? awaitedTicks + 1 : 0;
    if (awaitedTicks > PATIENCE_TICKS) {
      hurry();
    }
  }

  /** From now on it waits for nobody, and the replay reads the rest by itself. */
  void hurry() {
    isHurried = true;
    while (take(_ -> {})) {
      // Each is in the index.
    }
  }

  boolean isDamaged() {
    return isDamaged;
  }

  Optional<Section> find(SectionId id) {
    for (Map<SectionId, Section> piece : kept) {
      if (piece.get(id) instanceof Section section) {
        return Optional.of(section);
      }
    }
    return Optional.empty();
  }

  /** Puts the next piece in the index and shows its sections. Tells whether one was ready. */
  boolean take(Consumer<Section> shown) {
    if (!(ahead.poll() instanceof Piece piece)) {
      return false;
    }
    Map<SectionId, Section> sections = HashMap.newHashMap(piece.found.size());
    for (Found found : piece.found) {
      index.accept(found);
      found.section.ifPresent(shown.andThen(it -> sections.put(it.id(), it)));
    }
    kept.addFirst(sections);
    if (kept.size() > PIECES_KEPT) {
      kept.removeLast();
    }
    if (piece.isLast) {
      context.loop().execute(onEnd);
    } else {
      diskLoop.execute(this::readPiece);
    }
    return true;
  }

  /** Reads one piece while it parses the one before. */
  private void readPiece() {
    if (isRead) {
      return;
    }
    List<Unparsed> read = new ArrayList<>();
    List<Found> found = Parsers.map(diskLoop, unparsed, this::parse, () -> read(read));
    unparsed = read;
    isRead = read.isEmpty();
    if (isRead && hasPeers) {
      wal.repair();
    }
    Piece piece = new Piece(found, isRead);
    context.loop().execute(() -> onRead(piece));
  }

  private void read(List<Unparsed> read) {
    scan = scan == null ? wal.beginScan(this::onDamage) : scan;
    long room = context.tuning().cacheBytes() / PIECES_PER_CACHE;
    while (room >= 0 && scan.next((location, frame) -> read.add(new Unparsed(location, frame)))) {
      room -= OVERHEAD_BYTES + read.getLast().frame.remaining();
    }
  }

  private Found parse(Unparsed record) {
    Message.Hold hold = Section.messageOf(record.frame);
    Optional<Section> section =
        isHurried
            ? Optional.empty()
            : Optional.of(new Section(record.frame, hold, context.hasher()));
    SectionId id = section.map(Section::id).orElseGet(() -> Section.idOf(hold));
    return new Found(record.location, id, hold.lastPeriod(), record.frame.remaining(), section);
  }

  /** Whatever is damaged is fetched from peers when it is needed, if there are any. */
  private void onDamage(CorruptionException damage) {
    if (!hasPeers) {
      throw damage;
    }
    isDamaged = true;
    LOG.warn("Doing without some sections, since {}", damage.getMessage());
  }

  private void onRead(Piece piece) {
    ahead.add(piece);
    if (isHurried) {
      hurry();
    }
    onPiece.run();
  }
}
