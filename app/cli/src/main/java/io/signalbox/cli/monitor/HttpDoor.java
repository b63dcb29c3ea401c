package io.signalbox.cli.monitor;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the HTTP port's connections, and relays their bytes to the JDK's server on loopback. When
 * that server is full it turns newcomers away, even a probe. Here a newcomer always gets in, and
 * the address with the most connections loses its oldest. It has threads of its own.
 */
public final class HttpDoor implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpDoor.class);
  private static final ScopedValue<InetAddress> ORIGIN = ScopedValue.newInstance();
  private static final int BACKLOG = 4096;

  /** After a failure to accept, as for want of descriptors. */
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final ServerSocket port = new ServerSocket();
  private final HttpServer server;
  private final Semaphore room;

  /** Oldest first. Its own lock guards it. */
  private final Map<InetAddress, SequencedSet<Visit>> visits = new LinkedHashMap<>();

  /** By the address that the JDK's server sees. */
  private final Map<SocketAddress, InetAddress> origins = new ConcurrentHashMap<>();

  /** It binds the server too. */
  HttpDoor(InetSocketAddress address, HttpServer server, int maxConnections) throws IOException {
    this.server = server;
    this.room = new Semaphore(maxConnections);
    port.bind(address, BACKLOG);
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), BACKLOG);
  }

  /** Where a request came from. Only its handler's thread may ask. */
  public static InetAddress originOf(HttpExchange exchange) {
    return ORIGIN.orElse(exchange.getRemoteAddress().getAddress());
  }

  /** The handler gets only what has come through the door. */
  void serve(String path, HttpHandler handler) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            if (origins.get(exchange.getRemoteAddress()) instanceof InetAddress origin) {
              ScopedValue.where(ORIGIN, origin)
                  .call(
                      () -> {
                        handler.handle(exchange);
                        return origin;
                      });
            }
          }
        });
  }

  void start() {
    server.start();
    Thread.ofPlatform().name("http-door").daemon().start(this::accept);
  }

  int port() {
    return port.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    port.close();
    server.stop(0);
  }

  private void accept() {
    while (!port.isClosed()) {
      try {
        Visit visit = new Visit(port.accept());
        if (!room.tryAcquire()) {
          evict();
          room.acquireUninterruptibly();
        }
        synchronized (visits) {
          visits.computeIfAbsent(visit.origin, _ -> new LinkedHashSet<>()).add(visit);
        }
        Thread.ofVirtual().name("http").start(visit::relay);
      } catch (IOException failure) {
        LOG.debug("The HTTP port could not accept a connection", failure);
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  private void evict() {
    synchronized (visits) {
      if (!visits.isEmpty()) {
        Collections.max(visits.values(), Comparator.comparingInt(SequencedSet::size))
            .getFirst()
            .hangUp();
      }
    }
  }

  private final class Visit {
    private final Socket outer;
    private final Socket inner = new Socket(Proxy.NO_PROXY);
    private final InetAddress origin;

    Visit(Socket outer) {
      this.outer = outer;
      this.origin = outer.getInetAddress();
    }

    /** It lasts until the server has closed its end, which that does once the client has. */
    void relay() {
      try {
        inner.connect(server.getAddress());
        inner.setTcpNoDelay(true);
        outer.setTcpNoDelay(true);
        // A flood must not leave every local port waiting.
        inner.setSoLinger(true, 0);
        SocketAddress seen = inner.getLocalSocketAddress();
        origins.put(seen, origin);
        try {
          Thread.ofVirtual().name("http").start(this::relayRequests);
          inner.getInputStream().transferTo(outer.getOutputStream());
        } finally {
          origins.remove(seen, origin);
        }
      } catch (IOException failure) {
        LOG.trace("An HTTP connection has broken", failure);
      } finally {
        hangUp();
        synchronized (visits) {
          visits.computeIfPresent(
              origin, (_, all) -> all.remove(this) && all.isEmpty() ? null : all);
        }
        room.release();
      }
    }

    private void relayRequests() {
      try {
        outer.getInputStream().transferTo(inner.getOutputStream());
        inner.shutdownOutput();
      } catch (IOException _) {
        hangUp();
      }
    }

    void hangUp() {
      try (outer;
          inner) {
        LOG.trace("Closing an HTTP connection from {}", origin);
      } catch (IOException failure) {
        LOG.debug("An HTTP connection did not close cleanly", failure);
      }
    }
  }
}
