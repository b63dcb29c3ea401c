package io.signalbox.store.disk;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.Loop;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The making of a log's next segment ahead of time, on a loop that may be slow or hang. The log can
 * call it off until the file is about to get the segment's name.
 */
final class SpareSegment {
  /** Little is left for any one sync to write, since that would hold up the log's own. */
  private static final int FILL_BYTES = 1 << 20;

  private static final byte[] ZEROS = new byte[FILL_BYTES];

  final String draft;

  private final Disk disk;
  private final Loop loop;
  private final String name;
  private final long roomBytes;
  private final Function<Disk.File, Segment> format;
  private final Consumer<Optional<Segment>> done;

  /** Whichever loop sets this first decides whether the draft gets the name. */
  private final AtomicBoolean isDecided = new AtomicBoolean();

  /** Belongs to the log's owner. */
  private boolean isCalledOff;

  /**
   * @param format makes the file a durable segment with no records
   * @param done is called on the loop, with nothing if it was called off and is still a draft
   */
  SpareSegment(
      Disk disk,
      Loop loop,
      String draft,
      String name,
      long roomBytes,
      Function<Disk.File, Segment> format,
      Consumer<Optional<Segment>> done) {
    this.disk = disk;
    this.loop = loop;
    this.draft = draft;
    this.name = name;
    this.roomBytes = roomBytes;
    this.format = format;
    this.done = done;
  }

  void begin(boolean draftExists) {
    loop.execute(() -> fill(draftExists ? disk.open(draft) : disk.create(draft)));
  }

  /** Tells whether the segment's name is free for another file. */
  boolean callOff() {
    isCalledOff |= isDecided.compareAndSet(false, true);
    return isCalledOff;
  }

  /** In steps, between which the loop does its other work. */
  private void fill(Disk.File file) {
    long lacking = roomBytes - file.size();
    if (lacking > 0) {
      file.append(ByteBuffer.wrap(ZEROS, 0, (int) Math.min(FILL_BYTES, lacking)));
      file.sync();
      loop.execute(() -> fill(file));
    } else {
      Segment segment = format.apply(file);
      loop.execute(() -> finish(segment));
    }
  }

  private void finish(Segment segment) {
    if (isDecided.compareAndSet(false, true)) {
      disk.rename(draft, name);
      done.accept(Optional.of(segment));
    } else {
      segment.file.close();
      done.accept(Optional.empty());
    }
  }
}
