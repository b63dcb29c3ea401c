package io.signalbox.cli.monitor;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Version;
import io.signalbox.cli.http.HttpServer;
import io.signalbox.cli.http.Request;
import io.signalbox.cli.http.Response;
import io.signalbox.netty.Descriptors;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Liveness, readiness, metrics, ZooKeeper's commands and the console, over HTTP. It has threads of
 * its own, and changes nothing.
 */
public final class HttpPort {
  /** A loop that has no turn for this long is stuck, not busy. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  /** A connection that has not sent a whole request by then is closed. */
  private static final Duration UNTIL_FIRST_REQUEST = Duration.ofSeconds(3);

  private static final Response NOT_FOUND =
      Response.text(404, "There are /live, /ready, /may-stop, /spare and /metrics\n");

  private final List<Role> roles;
  private final SharedAnswer metrics;
  private final SharedAnswer objectionToStopping = new SharedAnswer(this::firstObjection);
  private final Optional<Function<Request, Response>> console;

  private HttpPort(
      List<Role> roles,
      PrometheusMeterRegistry meters,
      Optional<Function<Request, Response>> console) {
    this.console = console;
    this.roles = roles;
    this.metrics = new SharedAnswer(() -> CompletableFuture.completedFuture(meters.scrape()));
  }

  /** Listens for as long as the process lives, and tells its URL. */
  public static String open(
      Address address,
      Optional<Supplier<SslContext>> tls,
      List<Role> roles,
      PrometheusMeterRegistry meters,
      Optional<Function<Request, Response>> console,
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
    try {
      HttpServer server =
          new HttpServer(
              new InetSocketAddress(address.host(), address.port()),
              tls,
              // A closed socket keeps its descriptor until the server's next turn.
              Math.ceilDiv(Descriptors.forHttp(), 4),
              UNTIL_FIRST_REQUEST,
              request ->
                  commands.isPresent() && request.path().startsWith(AdminCommands.ROOT)
                      ? commands.get().answer(request)
                      : port.answer(request));
      return (tls.isPresent() ? "https://" : "http://")
          + new Address(address.host(), server.port());
    } catch (IOException failure) {
      throw new CommandFailure("cannot listen on " + address + ": " + failure.getMessage());
    }
  }

  private Response answer(Request request) {
    Response response = respondTo(request.path());
    return response == NOT_FOUND && console.isPresent() ? console.get().apply(request) : response;
  }

  private Response respondTo(String path) {
    try {
      return switch (path) {
        case "/live" -> readiness(false);
        case "/ready" -> readiness(true);
        case "/may-stop" -> mayStop();
        case "/spare" -> {
          Response ready = readiness(true);
          yield ready.status() == 200 ? mayStop() : ready;
        }
        case "/metrics" -> {
          String text = metrics.get().join();
          yield Response.text(text.equals(SharedAnswer.BUSY) ? 503 : 200, text);
        }
        default -> NOT_FOUND;
      };
    } catch (CompletionException failure) {
      return failure.getCause() instanceof TimeoutException
          ? Response.text(503, "Some of this node's threads are stuck: restart it\n")
          : Response.text(500, failure.getCause() + "\n");
    }
  }

  /** A node is alive if it can say whether it is ready. */
  private Response readiness(boolean mustBeReady) {
    List<Role.Readiness> all = askAll(Role::readiness);
    return Response.text(
        mustBeReady && !all.stream().allMatch(Role.Readiness::isReady) ? 503 : 200,
        all.stream().map(each -> each.text() + "\n").collect(Collectors.joining()));
  }

  private Response mayStop() {
    String objection = objectionToStopping.get().join();
    return objection.isEmpty()
        ? Response.text(200, "This node may stop now\n")
        : Response.text(503, "This node may not stop now: " + objection + "\n");
  }

  private CompletableFuture<String> firstObjection() {
    CompletableFuture<Optional<String>> first = CompletableFuture.completedFuture(Optional.empty());
    for (Role role : roles) {
      first = first.thenCombine(role.objectionToStopping(), (one, next) -> one.or(() -> next));
    }
    return first
        .thenApply(it -> it.orElse(""))
        .orTimeout(MAX_WAIT.toMillis(), TimeUnit.MILLISECONDS);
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
