package io.signalbox.bench.greedy;

import io.signalbox.runtime.Address;
import io.signalbox.wireclient.Frame;
import io.signalbox.wireclient.Op;
import io.signalbox.wireclient.RawClient;
import io.signalbox.wireclient.RecordWriter;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.IntFunction;

/**
 * A client on a blocking socket, which does as it is told however unwise that is. Unlike a {@link
 * RawClient} it keeps no reply, so that hundreds can ask for megabytes.
 */
final class RawSession implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final int PING_MILLIS = 2000;
  private static final int HEADER_BYTES = 16;
  private static final int PIPELINE_DEPTH = 200;

  /**
   * A reply, whose body is skipped.
   *
   * @param firstInt of its body, which for a listing is the count of names
   */
  record Answer(int error, int firstInt) {}

  private final Socket socket = new Socket();
  private final byte[] scratch = new byte[16 * 1024];
  private InputStream in;

  void connect(Address server) throws IOException {
    // Or the kernel would take in megabytes for a client that reads nothing.
    socket.setReceiveBufferSize(64 * 1024);
    socket.connect(new InetSocketAddress(server.host(), server.port()));
    socket.setTcpNoDelay(true);
    in = socket.getInputStream();
  }

  void openSession() throws IOException {
    send(RawClient.framed(RawClient.encode(RawClient.newSession(TIMEOUT))));
    skip(read(Integer.BYTES).getInt());
    socket.setSoTimeout(PING_MILLIS);
  }

  void send(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  /** Sends a four-letter word in place of a handshake, and reads to the end of the answer. */
  void ask(String word) throws IOException {
    send(word.getBytes(StandardCharsets.US_ASCII));
    awaitHangUp();
  }

  void awaitHangUp() throws IOException {
    in.transferTo(OutputStream.nullOutputStream());
  }

  void ping() throws IOException {
    send(frame(Frame.PING_XID, Op.PING));
  }

  Answer call(Op op) throws IOException {
    return call(frame(op));
  }

  Answer call(byte[] frame) throws IOException {
    send(frame);
    return receive();
  }

  /** Makes so many requests, a pipeline at a time, and tells how many got the given error code. */
  int callAll(int count, IntFunction<Op> request, int error) throws IOException {
    int matches = 0;
    for (int first = 0; first < count; first += PIPELINE_DEPTH) {
      int end = Math.min(count, first + PIPELINE_DEPTH);
      for (int number = first; number < end; number++) {
        send(frame(request.apply(number)));
      }
      for (int number = first; number < end; number++) {
        matches += receive().error == error ? 1 : 0;
      }
    }
    return matches;
  }

  /** The next reply. Events and the answers to pings are passed over. */
  Answer receive() throws IOException {
    while (true) {
      int length = read(Integer.BYTES).getInt();
      ByteBuffer start = read(Math.min(length, HEADER_BYTES + Integer.BYTES));
      int xid = start.getInt(0);
      int error = start.getInt(HEADER_BYTES - Integer.BYTES);
      int firstInt = start.limit() == HEADER_BYTES + Integer.BYTES ? start.getInt(HEADER_BYTES) : 0;
      skip(length - start.limit());
      if (xid != Frame.EVENT_XID && xid != Frame.PING_XID) {
        return new Answer(error, firstInt);
      }
    }
  }

  /** Leaves the session, if there is one, to expire. */
  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void skip(int bytes) throws IOException {
    for (int left = bytes; left > 0; left -= scratch.length) {
      read(Math.min(left, scratch.length));
    }
  }

  /** Pings while it waits, as a stock client does. */
  private ByteBuffer read(int bytes) throws IOException {
    for (int got = 0; got < bytes; ) {
      try {
        int more = in.read(scratch, got, bytes - got);
        if (more < 0) {
          throw new EOFException("the server hung up");
        }
        got += more;
      } catch (SocketTimeoutException _) {
        ping();
      }
    }
    return ByteBuffer.wrap(scratch, 0, bytes);
  }

  /** It may be sent any number of times, since replies are matched by their order. */
  static byte[] frame(Op op) {
    return frame(1, op);
  }

  private static byte[] frame(int xid, Op op) {
    return RawClient.framed(new RecordWriter().request(xid, op));
  }
}
