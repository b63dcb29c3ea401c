package io.signalbox.layer.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.layer.auth.Credentials;
import io.signalbox.layer.data.JobId;
import io.signalbox.layer.data.Watch;
import io.signalbox.wire.Call;
import io.signalbox.wire.Request;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.data.Id;

/**
 * What servers say to each other: a greeting each way, then orders and their answers. An order's
 * calls travel as the client sent them.
 */
public final class PeerFrames {
  /** A run of calls is either small or one call. */
  public static final int MAX_BYTES = 2 * Call.MAX_FRAME_BYTES;

  /** "SBP" and the version of this protocol. */
  private static final int MAGIC = 0x53425003;

  record Forwarded(long ticket, Order order, String home) {}

  record Answered(long ticket, Answer answer) {}

  private PeerFrames() {}

  static ByteBuffer greeting(long owner) {
    return ByteBuffer.allocate(12).putInt(MAGIC).putLong(owner).flip();
  }

  static boolean isGreeting(ByteBuffer frame, long owner) {
    return frame.equals(greeting(owner));
  }

  /** The only upkeep of an order that has calls is to follow watches. */
  static ByteBuffer order(Forwarded forwarded) {
    Order order = forwarded.order;
    byte[] home = forwarded.home.getBytes(UTF_8);
    List<Id> ids = order.credentials().ids();
    int bytes = 61 + home.length + 8 * ids.size() + 3 * order.credentials().chars();
    for (Watch watch : order.upkeep().follow()) {
      bytes += 5 + 3 * watch.path().length();
    }
    for (Call call : order.calls()) {
      bytes += 4 + call.sizeBytes();
    }
    ByteBuffer frame = ByteBuffer.allocate(bytes).putLong(forwarded.ticket);
    frame.putLong(order.id().session()).putLong(order.id().epoch()).putLong(order.id().sequence());
    frame
        .putLong(order.minVersion())
        .putLong(order.vouch().throughVersion())
        .putInt(home.length)
        .put(home);
    frame.put((byte) order.upkeep().feed()).putInt(order.upkeep().follow().size());
    for (Watch watch : order.upkeep().follow()) {
      byte[] path = watch.path().getBytes(UTF_8);
      frame.put((byte) watch.kind().ordinal()).putInt(path.length).put(path);
    }
    frame.putInt(ids.size());
    ids.forEach(id -> putText(putText(frame, id.getScheme()), id.getId()));
    order.calls().forEach(call -> frame.putInt(call.sizeBytes()).put(call.frame().duplicate()));
    return frame.flip();
  }

  static Optional<Forwarded> readOrder(ByteBuffer frame) {
    try {
      long ticket = frame.getLong();
      JobId id = new JobId(frame.getLong(), frame.getLong(), frame.getLong());
      long minVersion = frame.getLong();
      Vouch vouch = new Vouch(frame.getLong());
      String home = text(frame);
      int feed = Byte.toUnsignedInt(frame.get());
      List<Watch> follow = new ArrayList<>(0);
      for (int left = frame.getInt(); left > 0; left--) {
        follow.add(new Watch(Watch.Kind.values()[frame.get()], text(frame)));
      }
      List<Id> ids = new ArrayList<>(1);
      for (int left = frame.getInt(); left > 0; left--) {
        ids.add(new Id(text(frame), text(frame)));
      }
      List<Call> calls = new ArrayList<>(1);
      while (frame.hasRemaining()) {
        calls.add(Call.decode(slice(frame)).orElseThrow(BufferUnderflowException::new));
      }
      Order order =
          new Order(
              id,
              new Credentials(ids),
              minVersion,
              calls,
              Order.Upkeep.following(feed, follow),
              vouch);
      return makesSense(order) ? Optional.of(new Forwarded(ticket, order, home)) : Optional.empty();
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      return Optional.empty();
    }
  }

  private static boolean makesSense(Order order) {
    for (Call call : order.calls()) {
      Request request = call.request();
      if (!(request instanceof Request.Read || request instanceof Request.Write)
          || request instanceof Request.Survey) {
        return false;
      }
    }
    return !order.calls().isEmpty() && order.upkeep().follow().stream().allMatch(Watch::canFire);
  }

  static ByteBuffer answer(Answered answered) {
    Answer answer = answered.answer;
    byte[] home = answer.home() == null ? new byte[0] : answer.home().getBytes(UTF_8);
    ByteBuffer frame = ByteBuffer.allocate(29 + home.length).putLong(answered.ticket);
    frame
        .put((byte) answer.kind().ordinal())
        .putLong(answer.version())
        .putLong(answer.readVersion());
    return (answer.home() == null ? frame : frame.putInt(home.length).put(home)).flip();
  }

  static Optional<Answered> readAnswer(ByteBuffer frame) {
    try {
      long ticket = frame.getLong();
      Answer.Kind kind = Answer.Kind.values()[frame.get()];
      long version = frame.getLong();
      long readVersion = frame.getLong();
      String home = frame.hasRemaining() ? text(frame) : null;
      return Optional.of(new Answered(ticket, new Answer(kind, version, readVersion, home)));
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      return Optional.empty();
    }
  }

  private static ByteBuffer putText(ByteBuffer frame, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return frame.putInt(bytes.length).put(bytes);
  }

  private static String text(ByteBuffer frame) {
    return UTF_8.decode(slice(frame)).toString();
  }

  /** Takes a length, and that many bytes. */
  private static ByteBuffer slice(ByteBuffer frame) {
    int length = frame.getInt();
    if (length < 0 || length > frame.remaining()) {
      throw new BufferUnderflowException();
    }
    frame.position(frame.position() + length);
    return frame.slice(frame.position() - length, length);
  }
}
