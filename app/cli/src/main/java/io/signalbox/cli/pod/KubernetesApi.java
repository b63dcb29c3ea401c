package io.signalbox.cli.pod;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.netty.TlsFiles;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Single requests to a Kubernetes API server, with a service account's token. */
public final class KubernetesApi {
  private static final Path OWN_ACCOUNT = Path.of("/var/run/secrets/kubernetes.io/serviceaccount");
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final URI server;
  private final Path account;
  private final HttpClient client;

  /** The server's answer, which may be a refusal. */
  public record Answer(int status, JsonObject body) {
    public boolean isOk() {
      return status / 100 == 2;
    }

    /** The text at that path of fields. */
    public Optional<String> text(String... fields) {
      JsonElement at = body;
      for (String field : fields) {
        if (!(at instanceof JsonObject object) || !object.has(field)) {
          return Optional.empty();
        }
        at = object.get(field);
      }
      return Optional.of(at).filter(JsonElement::isJsonPrimitive).map(JsonElement::getAsString);
    }

    public Answer orThrow() {
      if (!isOk()) {
        throw new CommandFailure(
            "Kubernetes answers %d: %s".formatted(status, text("message").orElse("")));
      }
      return this;
    }
  }

  /** The directory has the files {@code ca.crt} and {@code token}. */
  public KubernetesApi(URI server, Path account) {
    this.server = server;
    this.account = account;
    this.client =
        HttpClient.newBuilder().sslContext(trusting(account)).connectTimeout(TIMEOUT).build();
  }

  /** That of the cluster in which this process runs. */
  static KubernetesApi ofThisPod() {
    String host = System.getenv("KUBERNETES_SERVICE_HOST");
    if (host == null) {
      throw new CommandFailure("this is no pod of Kubernetes: KUBERNETES_SERVICE_HOST is not set");
    }
    try {
      int port = Integer.parseInt(System.getenv().getOrDefault("KUBERNETES_SERVICE_PORT", "443"));
      return new KubernetesApi(new URI("https", null, host, port, null, null, null), OWN_ACCOUNT);
    } catch (URISyntaxException | NumberFormatException _) {
      throw new CommandFailure("KUBERNETES_SERVICE_HOST and its port are no address");
    }
  }

  public Answer get(String path) {
    return send("GET", path, "");
  }

  /** A PATCH is a JSON merge patch. It throws a {@link CommandFailure} if there is no answer. */
  public Answer send(String method, String path, String json) {
    try {
      // The kubelet replaces the token before it expires.
      String token = Files.readString(account.resolve("token")).strip();
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(server.resolve(path))
                  .method(method, HttpRequest.BodyPublishers.ofString(json))
                  .header("Authorization", "Bearer " + token)
                  .header(
                      "Content-Type",
                      method.equals("PATCH") ? "application/merge-patch+json" : "application/json")
                  .timeout(TIMEOUT)
                  .build(),
              HttpResponse.BodyHandlers.ofString());
      if (JsonParser.parseString(response.body()) instanceof JsonObject body) {
        return new Answer(response.statusCode(), body);
      }
      throw new JsonParseException("no object");
    } catch (IOException failure) {
      throw new CommandFailure("cannot ask Kubernetes at " + server, failure);
    } catch (JsonParseException _) {
      throw new CommandFailure(server + " does not answer as Kubernetes does");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CommandFailure("interrupted");
    }
  }

  private static SSLContext trusting(Path account) {
    try {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      for (X509Certificate each : TlsFiles.readAuthorities(account)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), each);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(authorities);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException failure) {
      throw new CommandFailure("cannot use the authority in " + account + ": " + failure);
    }
  }
}
