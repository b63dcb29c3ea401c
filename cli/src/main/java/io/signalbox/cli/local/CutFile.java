package io.signalbox.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.signalbox.cli.CommandFailure;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;

/**
 * A node's {@link Cut}, in a word of memory that the node shares with {@code signalbox local}. So a
 * cut is in force as soon as it is set, even for a node that is paused or has yet to start, and
 * asking costs the node one load.
 */
final class CutFile {
  private static final VarHandle WORD =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final List<Cut> CUTS = List.of(Cut.values());

  private final ByteBuffer memory;

  CutFile(Path path) {
    try (FileChannel file = FileChannel.open(path, CREATE, READ, WRITE)) {
      memory = file.map(FileChannel.MapMode.READ_WRITE, 0, Integer.BYTES);
    } catch (IOException failure) {
      throw new CommandFailure("cannot open " + path, failure);
    }
  }

  Cut get() {
    return CUTS.get((int) WORD.getVolatile(memory, 0));
  }

  void set(Cut cut) {
    WORD.setVolatile(memory, 0, cut.ordinal());
  }
}
