package io.signalbox.cli.local;

import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.Settings;
import io.signalbox.host.TlsFiles;
import io.signalbox.runtime.Address;
import io.signalbox.wire.OpCode;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import javax.net.SocketFactory;

/** Finds out whether a server really serves, by opening a ZooKeeper session and closing it. */
final class SessionProbe {
  private static final int TIMEOUT_MILLIS = 2_000;
  private static final int PASSWORD_BYTES = 16;
  private static final int CONNECT_REQUEST_BYTES = 28 + PASSWORD_BYTES;

  private SessionProbe() {}

  static boolean succeeds(Address server, Configuration configuration) {
    try (Socket socket = sockets(configuration).createSocket()) {
      socket.connect(new InetSocketAddress(server.host(), server.port()), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.getOutputStream().write(connectRequest());
      if (grantedTimeoutMillis(readFrame(socket)) <= 0) {
        return false;
      }
      socket.getOutputStream().write(closeRequest());
      readFrame(socket);
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  /** Where TLS is a must, it shows the servers' own certificate. */
  private static SocketFactory sockets(Configuration configuration) {
    return configuration
        .get(Settings.SERVER_TLS_DIR)
        .filter(_ -> !configuration.get(Settings.SERVER_ALLOW_PLAINTEXT))
        .map(directory -> TlsFiles.read(Path.of(directory)).blockingSockets())
        .orElse(SocketFactory.getDefault());
  }

  private static ByteBuffer readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] frame = new byte[input.readInt()];
    input.readFully(frame);
    return ByteBuffer.wrap(frame);
  }

  /** All else in a new session's request is zero, which asks for the shortest timeout. */
  private static byte[] connectRequest() {
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + CONNECT_REQUEST_BYTES);
    frame.putInt(CONNECT_REQUEST_BYTES);
    return frame.putInt(frame.limit() - PASSWORD_BYTES - Integer.BYTES, PASSWORD_BYTES).array();
  }

  private static int grantedTimeoutMillis(ByteBuffer response) {
    return response.getInt(Integer.BYTES);
  }

  private static byte[] closeRequest() {
    int xid = 1;
    ByteBuffer frame = ByteBuffer.allocate(3 * Integer.BYTES);
    return frame.putInt(2 * Integer.BYTES).putInt(xid).putInt(OpCode.CLOSE_SESSION).array();
  }
}
