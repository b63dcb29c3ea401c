package io.signalbox.cli.console;

import io.signalbox.cli.common.Json;
import io.signalbox.cli.common.Version;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.SecuritySettings;
import io.signalbox.cli.config.Settings;
import io.signalbox.cli.http.Request;
import io.signalbox.cli.http.Response;
import io.signalbox.cli.inspect.HealthJudge;
import io.signalbox.cli.inspect.Questions;
import io.signalbox.cli.inspect.StoreSummary;
import io.signalbox.server.ServerAdmin;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.auth.PasswordCheck;
import io.signalbox.server.inspect.Overview;
import io.signalbox.server.inspect.Slowest;
import io.signalbox.server.peers.InspectionFailure;
import io.signalbox.server.report.Load;
import io.signalbox.server.report.LoadQuery;
import io.signalbox.server.report.Past;
import io.signalbox.server.slow.Cause;
import io.signalbox.server.slow.SlowQuery;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the console's page to anyone, and the answers that fill it to those who may ask. It takes
 * only GET, and holds nothing through which it could write.
 */
public final class Console {
  private static final Logger LOG = LoggerFactory.getLogger(Console.class);

  /** However many people look, they take little of the store and of the HTTP port's connections. */
  private static final int MAX_QUESTIONS_AT_ONCE = 8;

  private static final int MAX_BUSIEST = 30;
  private static final int MAX_SLOWEST = 50;

  private static final String SCRIPT = "text/javascript; charset=utf-8";

  private static final Map<String, String> TYPES_OF_FILES =
      Map.of(
          "index.html",
          "text/html; charset=utf-8",
          "console.css",
          "text/css; charset=utf-8",
          "icon.svg",
          "image/svg+xml",
          "console.js",
          SCRIPT,
          "elements.js",
          SCRIPT,
          "load.js",
          SCRIPT,
          "overview.js",
          SCRIPT,
          "past.js",
          SCRIPT,
          "pages.js",
          SCRIPT);

  /** Clients choose the paths and data that the page shows, so it may run no script but its own. */
  private static final String POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private record Greeting(String cluster, String version, Optional<String> user) {}

  private record Front(HealthJudge.Verdict verdict, Overview overview, StoreSummary store) {}

  /** The page goes by the server's clock, since a browser's may be wrong. */
  private record Recent(long nowMillis, List<Past.Point> points, List<Past.Event> events) {}

  private record Failure(String error) {}

  private final String cluster;
  private final ServerAdmin server;
  private final Logins logins;
  private final Supplier<Questions> questions;
  private final Semaphore room = new Semaphore(MAX_QUESTIONS_AT_ONCE);
  private final Surveys surveys = new Surveys();
  private final HealthJudge judge = new HealthJudge(System::nanoTime);

  public Console(
      Configuration configuration,
      Supplier<PasswordCheck> users,
      Supplier<Questions> questions,
      ServerAdmin server) {
    this.server = server;
    this.cluster = configuration.get(Settings.CLUSTER_NAME);
    this.logins =
        new Logins(
            users,
            configuration.get(SecuritySettings.CONSOLE_ACCESS).equals("local-or-login")
                && admitsAnyClient(configuration),
            InstantSource.system());
    this.questions = questions;
  }

  /** If not, the console would show this machine's users what they could not read as clients. */
  private static boolean admitsAnyClient(Configuration configuration) {
    return configuration.get(SecuritySettings.SERVER_TLS_DIR).isEmpty()
        || configuration.get(SecuritySettings.SERVER_ALLOW_PLAINTEXT)
        || !configuration.get(SecuritySettings.SERVER_REQUIRE_CERTIFICATE);
  }

  /** What keeps the past. Run it about once a second. */
  public Recorder newRecorder() {
    return new Recorder(server, questions, judge);
  }

  public Response answer(Request request) {
    return answerOrRefuse(request)
        .with("Content-Security-Policy", POLICY)
        .with("Cache-Control", "no-store");
  }

  private Response answerOrRefuse(Request request) {
    String path = request.path();
    String file = path.equals("/") ? "index.html" : path.replaceFirst("^/", "");
    if (!request.method().equals("GET")) {
      return failure(Refusal.BAD_METHOD, "the console only reads").with("Allow", "GET");
    } else if (TYPES_OF_FILES.get(file) instanceof String type) {
      try (InputStream content = Console.class.getResourceAsStream(file)) {
        return Response.of(200, type, content.readAllBytes());
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    } else if (!path.startsWith("/api/")) {
      return failure(Refusal.NOT_FOUND, "there are /, /live, /ready and /metrics");
    }
    try {
      return Response.json(200, Json.of(answerIfThereIsRoom(request, identify(request))));
    } catch (Refusal refusal) {
      Response response = failure(refusal.status(), refusal.getMessage());
      // The page has a form of its own, in place of the box that this would make a browser show.
      return refusal.status() == Refusal.UNAUTHORIZED
              && !request.headers().contains("X-Requested-With")
          ? response.with("WWW-Authenticate", "Basic realm=\"Signalbox\"")
          : response;
    }
  }

  private static Response failure(int status, String reason) {
    return Response.json(status, Json.of(new Failure(reason)));
  }

  /** The ids of whoever is asking, if they may use the console. */
  public Optional<Credentials> viewerOf(Request request) {
    try {
      return Optional.of(identify(request).ids());
    } catch (Refusal _) {
      return Optional.empty();
    }
  }

  private Logins.Viewer identify(Request request) {
    return logins.identify(request.origin(), request.headers());
  }

  private Record answerIfThereIsRoom(Request request, Logins.Viewer viewer) {
    if (!room.tryAcquire()) {
      throw new Refusal(Refusal.TOO_MANY, "this server's console is busy");
    }
    try {
      return answer(request, viewer);
    } catch (Refusal refusal) {
      throw refusal;
    } catch (InspectionFailure failure) {
      throw Refusal.of(failure);
    } catch (RuntimeException bug) {
      LOG.warn("Could not answer {}", request.uri().getRawPath(), bug);
      throw new Refusal(Refusal.FAILED, "the question failed: see this server's log");
    } finally {
      room.release();
    }
  }

  private Record answer(Request request, Logins.Viewer viewer) {
    Credentials ids = viewer.ids();
    String path = Questions.path(request.parameter("path"));
    return switch (request.path()) {
      case "/api/hello" -> new Greeting(cluster, Version.text(), viewer.name());
      case "/api/overview" -> front(ids);
      case "/api/past" -> {
        long nowMillis = System.currentTimeMillis();
        Past past =
            server.past().orElse(Past.NONE).after(nowMillis - 1000L * number(request, "seconds"));
        yield new Recent(nowMillis, past.points(), past.events());
      }
      case "/api/slow" -> slowest(request, ids);
      case "/api/limits" -> questions.get().ask(it -> it.restrictions(ids));
      case "/api/node" -> questions.get().ask(it -> it.node(ids, path, request.parameter("after")));
      case "/api/place" ->
          questions.get().ask(it -> it.place(ids, path, request.parameter("name")));
      case "/api/du" -> surveys.ask(questions.get(), ids, path);
      case "/api/top" -> {
        var query =
            new LoadQuery(
                choice(request, "by", LoadQuery.By.SESSION),
                choice(request, "sort", Load.Measure.REQUESTS),
                path.isEmpty() ? null : path);
        yield questions.get().ask(it -> it.top(ids, query, MAX_BUSIEST));
      }
      case "/api/sessions" ->
          questions
              .get()
              .ask(it -> it.sessions(ids, request.parameter("search"), request.parameter("after")));
      case "/api/lock" -> questions.get().ask(it -> it.lock(ids, path, number(request, "skip")));
      case "/api/watchers" ->
          questions.get().ask(it -> it.watchers(ids, path, request.parameter("after")));
      case "/api/session" ->
          questions
              .get()
              .ask(
                  it ->
                      it.session(
                          ids,
                          request.parameter("id"),
                          number(request, "ephemerals"),
                          number(request, "watches")));
      default -> throw new Refusal(Refusal.NOT_FOUND, "there is no such question");
    };
  }

  private Slowest slowest(Request request, Credentials viewer) {
    int skipped = Math.min(number(request, "skip"), SlowQuery.MAX_LISTED);
    long until = 1000 * longNumber(request, "until");
    long fromMillis =
        (until == 0 ? System.currentTimeMillis() : until) - 1000L * number(request, "seconds");
    var query =
        new SlowQuery(
            fromMillis,
            until == 0 ? Long.MAX_VALUE : until,
            request.parameter("cause").isEmpty() ? null : choice(request, "cause", Cause.STORE),
            skipped + MAX_SLOWEST);
    return questions.get().ask(it -> it.slowest(viewer, query, skipped));
  }

  private static int number(Request request, String name) {
    return (int) Math.min(Integer.MAX_VALUE / 2, longNumber(request, name));
  }

  /** Zero if it is not given. */
  private static long longNumber(Request request, String name) {
    String given = request.parameter(name);
    if (!given.matches("\\d{0,12}")) {
      throw new Refusal(Refusal.BAD_REQUEST, "'" + name + "' cannot be '" + given + "'");
    }
    return given.isEmpty() ? 0 : Long.parseLong(given);
  }

  private Front front(Credentials viewer) {
    Supplier<StoreSummary> asked = questions.get().beginAskingStore();
    Overview overview = questions.get().ask(it -> it.overview(viewer));
    StoreSummary store = asked.get();
    return new Front(judge.judge(overview, store), overview, store);
  }

  private static <T extends Enum<T>> T choice(Request request, String name, T usual) {
    String given = request.parameter(name);
    try {
      return given.isEmpty()
          ? usual
          : Enum.valueOf(usual.getDeclaringClass(), given.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException _) {
      throw new Refusal(Refusal.BAD_REQUEST, "'" + name + "' cannot be '" + given + "'");
    }
  }
}
