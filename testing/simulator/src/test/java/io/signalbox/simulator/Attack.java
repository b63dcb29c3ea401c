package io.signalbox.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * How a fuzzer's bytes become frames. Any bytes at all are an attack. Frames are parted by a mark,
 * not by lengths, so that a mutation which adds or drops a byte spoils only one of them.
 *
 * <p>Placeholders stand for what an attacker could find out but a fuzzer could not guess.
 */
final class Attack {
  static final long VERSION = placeholder("@VERSION");
  static final long SESSION = placeholder("@SESSION");
  static final long SERVER = placeholder("@SERVER@");
  static final byte[] PASSWORD = "@PASSWORD@@@@@@@".getBytes(ISO_8859_1);

  /** With the next two bytes, stands for a length and a path or value of up to a megabyte. */
  private static final String BIG = "\0\0\0\6@BIG";

  private static final String MARK = "\u00f0\r";

  /** What the attacker does before a frame. */
  enum Move {
    GO_ON,
    WAIT,
    /** Opens another link, and greets the port properly. */
    GREET,
    /** Opens another link, on which this frame is the first. */
    BARGE_IN
  }

  record Blow(Move move, byte[] frame) {}

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

  @SuppressWarnings("EnumOrdinal") // The corpus is written in them.
  Attack then(Move move, byte[] frame) {
    bytes.writeBytes((MARK + (char) move.ordinal()).getBytes(ISO_8859_1));
    bytes.writeBytes(frame);
    return this;
  }

  Attack then(byte[] frame) {
    return then(Move.GO_ON, frame);
  }

  byte[] toBytes() {
    return bytes.toByteArray();
  }

  /** Text that, written with its length, stands for about so many bytes. */
  static String big(int bytes) {
    return "@BIG" + (char) (bytes >> 13 & 0x7f) + (char) (bytes >> 6 & 0x7f);
  }

  static List<Blow> read(byte[] input) {
    List<Blow> blows = new ArrayList<>();
    for (String piece : new String(input, ISO_8859_1).split(MARK)) {
      if (!piece.isEmpty()) {
        Move move = Move.values()[piece.charAt(0) % Move.values().length];
        blows.add(new Blow(move, piece.substring(1).getBytes(ISO_8859_1)));
      }
    }
    return blows;
  }

  /** Fills in the placeholders. */
  static ByteBuffer aim(byte[] frame, Map<Long, Long> numbers, byte[] password) {
    String text = text(frame).replace(text(PASSWORD), text(password));
    for (Map.Entry<Long, Long> number : numbers.entrySet()) {
      text = text.replace(text(number.getKey()), text(number.getValue()));
    }
    int at = text.indexOf(BIG);
    int end = at + BIG.length() + 2;
    if (at >= 0 && end <= text.length()) {
      int length = 1 + ((text.charAt(end - 2) & 0x7f) << 13 | (text.charAt(end - 1) & 0x7f) << 6);
      String big = text(length).substring(Integer.BYTES) + "/" + "x".repeat(length - 1);
      text = text.substring(0, at) + big + text.substring(end);
    }
    return ByteBuffer.wrap(text.getBytes(ISO_8859_1));
  }

  private static long placeholder(String text) {
    return ByteBuffer.wrap(text.getBytes(ISO_8859_1)).getLong();
  }

  private static String text(long number) {
    return text(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
  }

  private static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
