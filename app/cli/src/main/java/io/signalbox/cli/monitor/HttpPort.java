package io.signalbox.cli.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Json;
import io.signalbox.cli.common.Version;
import io.signalbox.netty.Descriptors;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;

/**
 * Liveness, readiness, metrics, ZooKeeper's commands and the console, over HTTP. It has threads of
 * its own, and changes nothing.
 */
public final class HttpPort {
  /** A loop that has no turn for this long is stuck, not busy. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  /** A connection that has not sent a whole request by then is closed. */
  private static final int MAX_REQUEST_SECONDS = 3;

  private static final int MAX_EXCHANGE_SECONDS = 15;

  private static final String TEXT = "text/plain; version=0.0.4; charset=utf-8";

  record Response(int status, String text, String type) {
    Response(int status, String text) {
      this(status, text, TEXT);
    }

    static Response json(int status, Map<String, ?> fields) {
      return new Response(status, Json.spacious(fields) + "\n", "application/json");
    }

    void send(HttpExchange exchange) throws IOException {
      byte[] body = text.getBytes(UTF_8);
      boolean isHead = exchange.getRequestMethod().equals("HEAD");
      exchange.getResponseHeaders().set("Content-Type", type);
      exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
      exchange.sendResponseHeaders(status, isHead ? -1 : body.length);
      if (!isHead) {
        exchange.getResponseBody().write(body);
      }
    }
  }

  private static final Response NOT_FOUND =
      new Response(404, "There are /live, /ready and /metrics\n");

  private final List<Role> roles;
  private final SharedAnswer metrics;
  private final Optional<HttpHandler> console;

  private HttpPort(
      List<Role> roles, PrometheusMeterRegistry meters, Optional<HttpHandler> console) {
    this.console = console;
    this.roles = roles;
    this.metrics = new SharedAnswer(() -> CompletableFuture.completedFuture(meters.scrape()));
  }

  /** Listens for as long as the process lives, and tells its URL. */
  public static String open(
      Address address,
      Optional<SSLContext> tls,
      List<Role> roles,
      PrometheusMeterRegistry meters,
      Optional<HttpHandler> console,
      Optional<AdminCommands> commands) {
    HttpPort port = new HttpPort(List.copyOf(roles), meters, console);
    new JvmMemoryMetrics().bindTo(meters);
    new JvmGcMetrics().bindTo(meters);
    new ProcessorMetrics().bindTo(meters);
    Gauge.builder("signalbox.build.info", () -> 1)
        .description("Always 1. Its labels tell which Signalbox this node runs.")
        .tags("version", Version.number(), "commit", Version.commit())
        .register(meters);
    meters.getPrometheusRegistry().register(port::collect);
    // Each takes three descriptors, and the JDK's server may be slow to close its one.
    int maxConnections = Math.ceilDiv(Descriptors.forHttp(), 4);
    // The JDK's server takes its limits in no other way.
    System.setProperty("jdk.httpserver.maxConnections", Integer.toString(2 * maxConnections));
    System.setProperty("sun.net.httpserver.maxReqTime", Integer.toString(MAX_REQUEST_SECONDS));
    System.setProperty("sun.net.httpserver.clockTick", "1000");
    System.setProperty("sun.net.httpserver.maxRspTime", Integer.toString(MAX_EXCHANGE_SECONDS));
    try {
      HttpServer server = tls.isPresent() ? secured(tls.get()) : HttpServer.create();
      HttpDoor door =
          new HttpDoor(
              new InetSocketAddress(address.host(), address.port()), server, maxConnections);
      door.serve("/", port::serve);
      commands.ifPresent(it -> door.serve(AdminCommands.ROOT, it));
      server.setExecutor(
          Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("http").factory()));
      door.start();
      return (tls.isPresent() ? "https://" : "http://") + new Address(address.host(), door.port());
    } catch (IOException failure) {
      throw new CommandFailure("cannot listen on " + address + ": " + failure.getMessage());
    }
  }

  private static HttpServer secured(SSLContext tls) throws IOException {
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    return server;
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response = respondTo(exchange.getRequestURI().getPath());
      if (response == NOT_FOUND && console.isPresent()) {
        console.get().handle(exchange);
      } else {
        response.send(exchange);
      }
    }
  }

  private Response respondTo(String path) {
    try {
      return switch (path) {
        case "/live" -> readiness(false);
        case "/ready" -> readiness(true);
        case "/metrics" -> {
          String text = metrics.get().join();
          yield new Response(text.equals(SharedAnswer.BUSY) ? 503 : 200, text);
        }
        default -> NOT_FOUND;
      };
    } catch (CompletionException failure) {
      return failure.getCause() instanceof TimeoutException
          ? new Response(503, "Some of this node's threads are stuck: restart it\n")
          : new Response(500, failure.getCause() + "\n");
    }
  }

  /** A node is alive if it can say whether it is ready. */
  private Response readiness(boolean mustBeReady) {
    List<Role.Readiness> all = askAll(Role::readiness);
    return new Response(
        mustBeReady && !all.stream().allMatch(Role.Readiness::isReady) ? 503 : 200,
        all.stream().map(each -> each.text() + "\n").collect(Collectors.joining()));
  }

  private MetricSnapshots collect() {
    List<MetricSnapshot> all = askAll(Role::metrics).stream().flatMap(List::stream).toList();
    return new MetricSnapshots(all);
  }

  private <T> List<T> askAll(Function<Role, CompletableFuture<T>> question) {
    return roles.stream().map(question).map(HttpPort::await).toList();
  }

  static <T> T await(CompletableFuture<T> answer) {
    return answer.orTimeout(MAX_WAIT.toMillis(), TimeUnit.MILLISECONDS).join();
  }
}
