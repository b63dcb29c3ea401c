package io.signalbox.cli.pod;

import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.MonitoringSettings;
import io.signalbox.cli.inspect.ClusterAccess;
import io.signalbox.cli.store.Resizing;
import io.signalbox.cli.store.StoreQuestion;
import io.signalbox.server.peers.InspectionFailure;
import io.signalbox.server.peers.Lookups;
import io.signalbox.server.peers.RollCall;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.sessions.ExpiryIndex.LastTick;
import io.signalbox.store.StoreOperator;
import io.signalbox.store.StoreStatus;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.OptionalLong;

/** The real store, as a pod's hook reaches it. */
record ConfiguredStore(Configuration configuration) implements Departure.Store {
  /** That of the chart's probes. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(6);

  @Override
  public StoreStatus status() {
    return StoreQuestion.ask(StoreOperator::status, configuration);
  }

  @Override
  public void remove(int node) {
    new Resizing(configuration).remove(node);
  }

  @Override
  public OptionalLong lastTick() {
    return ClusterAccess.lend(configuration, ConfiguredStore::lastTickIn);
  }

  private static OptionalLong lastTickIn(ClusterAccess access) {
    Lookups lookups = new Lookups(access.store(), Tables.of(access.store().versionstamps()));
    try {
      RollCall.Listed listed = access.await(() -> lookups.read(RollCall.Listed::in));
      return OptionalLong.of(
          listed.ticks().stream().mapToLong(LastTick::versionstamp).max().orElse(0));
    } catch (InspectionFailure _) {
      return OptionalLong.empty();
    }
  }

  @Override
  public boolean isOwnNodeLive() {
    int port = configuration.get(MonitoringSettings.STORE_HTTP_PORT);
    HttpRequest probe =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:%d/live".formatted(port)))
            .timeout(PROBE_TIMEOUT)
            .build();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(probe, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException _) {
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return true;
    }
  }
}
