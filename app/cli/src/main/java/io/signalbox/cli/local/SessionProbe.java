package io.signalbox.cli.local;

import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.SecuritySettings;
import io.signalbox.netty.TlsFiles;
import io.signalbox.protocol.Handshake;
import io.signalbox.protocol.Jute;
import io.signalbox.protocol.OpCode;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import javax.net.SocketFactory;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.InputArchive;
import org.apache.jute.Record;
import org.apache.zookeeper.proto.ConnectRequest;
import org.apache.zookeeper.proto.ConnectResponse;
import org.apache.zookeeper.proto.RequestHeader;

/** Finds out whether a server really serves, by opening a ZooKeeper session and closing it. */
final class SessionProbe {
  private static final int TIMEOUT_MILLIS = 2_000;

  private SessionProbe() {}

  static boolean succeeds(Address server, Configuration configuration) {
    try (Socket socket = sockets(configuration).createSocket()) {
      socket.connect(new InetSocketAddress(server.host(), server.port()), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      // A timeout of zero asks for the shortest.
      send(new ConnectRequest(0, 0, 0, 0, new byte[Handshake.PASSWORD_BYTES], false), socket);
      if (Jute.read(receive(socket), new ConnectResponse()).getTimeOut() <= 0) {
        return false;
      }
      send(new RequestHeader(1, OpCode.CLOSE_SESSION), socket);
      receive(socket);
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  /** Where TLS is a must, it shows the servers' own certificate. */
  private static SocketFactory sockets(Configuration configuration) {
    return configuration
        .get(SecuritySettings.SERVER_TLS_DIR)
        .filter(_ -> !configuration.get(SecuritySettings.SERVER_ALLOW_PLAINTEXT))
        .map(directory -> TlsFiles.read(Path.of(directory)).blockingSockets())
        .orElse(SocketFactory.getDefault());
  }

  private static void send(Record record, Socket socket) throws IOException {
    byte[] body = Jute.bytes(record);
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Integer.BYTES + body.length).putInt(body.length).put(body).array());
  }

  private static InputArchive receive(Socket socket) throws IOException {
    byte[] frame = BinaryInputArchive.getArchive(socket.getInputStream()).readBuffer("frame");
    return Jute.reader(ByteBuffer.wrap(frame));
  }
}
