package io.signalbox.cli.inspect;

import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.Settings;
import io.signalbox.runtime.Address;
import io.signalbox.server.inspect.Inspector;
import io.signalbox.server.inspect.ServerRestarts;
import io.signalbox.server.schema.sessions.ServerMember;
import io.signalbox.store.StoreOperator;
import io.signalbox.store.StoreStatus;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Puts questions to an {@link Inspector} and to the store's nodes, for threads that can wait. */
public final class Questions {
  private final ClusterAccess access;
  private final Inspector inspector;
  private final Optional<StoreOperator> builtInStore;

  /**
   * @param known servers to ask while the store cannot say which there are
   */
  public Questions(
      Configuration configuration,
      ClusterAccess access,
      List<Address> storeNodes,
      List<ServerMember> known) {
    this.access = access;
    this.inspector =
        new Inspector(
            access.loop(), access.store(), access.network(), InstantSource.system(), known);
    this.builtInStore =
        configuration.usesFoundationDb()
            ? Optional.empty()
            : Optional.of(
                new StoreOperator(
                    access.loop(),
                    access.network(),
                    configuration.get(Settings.CLUSTER_NAME),
                    storeNodes,
                    configuration.latestStoreNodes()));
  }

  /** Makes them at the first question, so that a server which is never asked pays nothing. */
  public static Supplier<Questions> onDemand(Supplier<Questions> make) {
    Map<Boolean, Questions> made = new ConcurrentHashMap<>();
    return () -> made.computeIfAbsent(true, _ -> make.get());
  }

  /** Lends them to a command, which knows of servers only what the store says. */
  public static <T> T lend(Configuration configuration, Function<Questions, T> command) {
    List<Address> nodes = configuration.get(Settings.STORE_NODES);
    return ClusterAccess.lend(
        configuration, it -> command.apply(new Questions(configuration, it, nodes, List.of())));
  }

  /** A path as people type it, perhaps with a slash at its end. */
  public static String path(String typed) {
    return typed.length() > 1 && typed.endsWith("/")
        ? typed.substring(0, typed.length() - 1)
        : typed;
  }

  /** Returns the answer, or throws what it failed with. */
  public <T> T ask(Function<Inspector, CompletableFuture<T>> question) {
    return access.await(() -> question.apply(inspector));
  }

  /** Any thread may ask. */
  public CompletableFuture<ServerRestarts.Look> lookAtServers() {
    var servers = new ServerRestarts(access.loop(), access.store(), access.network());
    return CompletableFuture.completedFuture(servers)
        .thenComposeAsync(ServerRestarts::look, access.loop());
  }

  public StoreSummary store() {
    return beginAskingStore().get();
  }

  /** The result waits for the answer. */
  public Supplier<StoreSummary> beginAskingStore() {
    if (builtInStore.isEmpty()) {
      return () -> StoreSummary.FOUNDATIONDB;
    }
    CompletableFuture<StoreStatus> status = new CompletableFuture<>();
    access.loop().execute(() -> builtInStore.get().status(status::complete));
    return () -> StoreSummary.of(status.join());
  }
}
