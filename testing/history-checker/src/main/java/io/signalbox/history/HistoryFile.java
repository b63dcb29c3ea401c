package io.signalbox.history;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;

/** Writes a history to a stream, and reads it back. */
public final class HistoryFile implements Consumer<Entry>, AutoCloseable {
  private static final String HEADER = "signalbox history 1";
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int ONE_NODE = 2;

  private final DataOutputStream out;

  public HistoryFile(OutputStream stream) throws IOException {
    out = new DataOutputStream(new BufferedOutputStream(stream, BUFFER_BYTES));
    out.writeUTF(HEADER);
  }

  /** Reads every whole entry: the record of a run that was killed may end in a torn one. */
  public static void read(InputStream stream, Consumer<Entry> sink) throws IOException {
    DataInputStream in = new DataInputStream(new BufferedInputStream(stream, BUFFER_BYTES));
    if (in.readUnsignedShort() != HEADER.length()
        || !HEADER.equals(Frames.text(in.readNBytes(HEADER.length())))) {
      throw new IOException("this is not a history file");
    }
    try {
      while (true) {
        sink.accept(readEntry(in));
      }
    } catch (EOFException _) {
      // The only way in which a history ends.
    }
  }

  @Override
  public void accept(Entry entry) {
    try {
      out.writeLong(entry.nanos());
      switch (entry) {
        case Entry.Opened opened -> {
          out.writeByte('O');
          out.writeInt(opened.connection());
          out.writeInt(opened.client());
          out.writeUTF(opened.kind().name());
          out.writeUTF(opened.server());
        }
        case Entry.Sent sent -> writeFrame('S', sent.connection(), sent.frame());
        case Entry.Received received -> writeFrame('R', received.connection(), received.frame());
        case Entry.Lost lost -> writeFrame('L', lost.connection(), lost.frame());
        case Entry.Closed closed -> {
          out.writeByte(closed.wasDropped() ? 'D' : 'C');
          out.writeInt(closed.connection());
        }
        case Entry.FaultBegan fault -> {
          out.writeByte('F');
          out.writeUTF(fault.what());
          out.writeLong(fault.maxHoldNanos());
          out.writeByte(fault.reach().leavesAMajority() ? ONE_NODE : fault.reach().store() ? 1 : 0);
          out.writeUTF(String.join(" ", fault.reach().servers()));
          out.writeBoolean(fault.reach().clients());
          out.writeLong(fault.reach().syncNanos());
        }
        case Entry.FaultEnded fault -> {
          out.writeByte('E');
          out.writeUTF(fault.what());
        }
        case Entry.Calm _ -> out.writeByte('Q');
        case Entry.Undisturbed _ -> out.writeByte('U');
        case Entry.Limited _ -> out.writeByte('M');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    out.close();
  }

  private void writeFrame(char tag, int connection, byte[] frame) throws IOException {
    out.writeByte(tag);
    out.writeInt(connection);
    out.writeInt(frame.length);
    out.write(frame);
  }

  private static Entry readEntry(DataInputStream in) throws IOException {
    long nanos = in.readLong();
    return switch (in.readByte()) {
      case 'O' ->
          new Entry.Opened(
              nanos, in.readInt(), in.readInt(), ClientKind.valueOf(in.readUTF()), in.readUTF());
      case 'S' -> new Entry.Sent(nanos, in.readInt(), readFrame(in));
      case 'R' -> new Entry.Received(nanos, in.readInt(), readFrame(in));
      case 'L' -> new Entry.Lost(nanos, in.readInt(), readFrame(in));
      case 'C' -> new Entry.Closed(nanos, in.readInt(), false);
      case 'D' -> new Entry.Closed(nanos, in.readInt(), true);
      case 'F' -> new Entry.FaultBegan(nanos, in.readUTF(), in.readLong(), readReach(in));
      // As 0.2 wrote it, without saying what it touched.
      case 'B' -> new Entry.FaultBegan(nanos, in.readUTF(), in.readLong(), Reach.EVERYTHING);
      case 'E' -> new Entry.FaultEnded(nanos, in.readUTF());
      case 'Q' -> new Entry.Calm(nanos);
      case 'U' -> new Entry.Undisturbed(nanos);
      case 'M' -> new Entry.Limited(nanos);
      default -> throw new IOException("the history file is damaged");
    };
  }

  private static Reach readReach(DataInputStream in) throws IOException {
    byte store = in.readByte();
    String servers = in.readUTF();
    return new Reach(
        store != 0,
        servers.isEmpty() ? List.of() : List.of(servers.split(" ")),
        in.readBoolean(),
        in.readLong(),
        store == ONE_NODE);
  }

  private static byte[] readFrame(DataInputStream in) throws IOException {
    int length = in.readInt();
    if (length < 0 || length > Frames.MAX_BYTES) {
      throw new IOException("the history file is damaged");
    }
    byte[] frame = new byte[length];
    in.readFully(frame);
    return frame;
  }
}
