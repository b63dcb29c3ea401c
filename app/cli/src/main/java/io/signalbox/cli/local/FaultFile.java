package io.signalbox.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.runtime.SlowSender;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;

/**
 * The faults of a node's network and disk, in a few words of memory that the node shares with
 * {@code signalbox local}. So a fault is in force as soon as it is set, even for a node that is
 * paused or has yet to start, and asking costs the node a load or two.
 */
final class FaultFile {
  private static final int CUT = 0;
  private static final int LINK_DELAY_MILLIS = 1;
  private static final int LOSS_PERCENT = 2;
  private static final int SYNC_DELAY_MILLIS = 3;
  private static final int WORDS = 4;

  private static final VarHandle WORD =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final List<Cut> CUTS = List.of(Cut.values());

  /** In the directory of a cluster that is a standby, or was one. */
  static final String TO_PRIMARY = "run/primary.faults";

  private final ByteBuffer memory;

  FaultFile(Path path) {
    try (FileChannel file = FileChannel.open(path, CREATE, READ, WRITE)) {
      memory = file.map(FileChannel.MapMode.READ_WRITE, 0, WORDS * Integer.BYTES);
    } catch (IOException failure) {
      throw new CommandFailure("cannot open " + path, failure);
    }
  }

  /** That of the link from a standby to its primary, if the directory is a local cluster's. */
  static Optional<FaultFile> toPrimary(Path directory) {
    return Optional.of(directory.resolve(TO_PRIMARY))
        .filter(it -> Files.isDirectory(it.resolveSibling(".")))
        .map(FaultFile::new);
  }

  Cut cut() {
    return CUTS.get(get(CUT));
  }

  void setCut(Cut cut) {
    set(CUT, CUTS.indexOf(cut));
  }

  /** What befalls the frames that the node sends to other nodes. */
  SlowSender sender() {
    int millis = get(LINK_DELAY_MILLIS);
    int percent = get(LOSS_PERCENT);
    return millis == 0 && percent == 0
        ? SlowSender.NONE
        : new SlowSender(Duration.ofMillis(millis), percent);
  }

  void setLinkDelayMillis(int millis) {
    set(LINK_DELAY_MILLIS, millis);
  }

  void setLossPercent(int percent) {
    set(LOSS_PERCENT, percent);
  }

  Duration syncDelay() {
    return Duration.ofMillis(get(SYNC_DELAY_MILLIS));
  }

  void setSyncDelayMillis(int millis) {
    set(SYNC_DELAY_MILLIS, millis);
  }

  void heal() {
    for (int word = 0; word < WORDS; word++) {
      set(word, 0);
    }
  }

  /** Such as "disk+70ms,loss=5%", or "-". */
  String describeSlowness() {
    StringJoiner text = new StringJoiner(",").setEmptyValue("-");
    describe(SYNC_DELAY_MILLIS, "disk+%dms", text);
    describe(LINK_DELAY_MILLIS, "link+%dms", text);
    describe(LOSS_PERCENT, "loss=%d%%", text);
    return text.toString();
  }

  private void describe(int word, String format, StringJoiner into) {
    if (get(word) != 0) {
      into.add(format.formatted(get(word)));
    }
  }

  private int get(int word) {
    return (int) WORD.getVolatile(memory, word * Integer.BYTES);
  }

  private void set(int word, int value) {
    WORD.setVolatile(memory, word * Integer.BYTES, value);
  }
}
