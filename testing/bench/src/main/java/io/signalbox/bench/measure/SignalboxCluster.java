package io.signalbox.bench.measure;

import io.signalbox.runtime.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster of some checkout's {@code signalbox local}. */
record SignalboxCluster(Path dir, Path launcher, Options options) implements Cluster {
  private static final int LIMITS_SET_AT_ONCE = 4;
  private static final int HTTP_COLUMN = 5;

  @Override
  public void up() throws IOException {
    Program up =
        local("up", "--port", options.port, "--stores", options.stores)
            .with(
                options.isCombined
                    ? List.of("--combined")
                    : List.of("--servers", options.servers(4)))
            .with(options.tls ? List.of("--tls") : List.of());
    options.settings.forEach(setting -> up.with(List.of("--set", setting)));
    if (options.sasl) {
      up.with(List.of("--set", "auth.jaas-file=" + new Security(dir, options).serverJaas()));
    }
    up.run();
    IntStream.rangeClosed(1, options.tenants)
        .mapToObj(this::setLimit)
        .gather(Gatherers.windowFixed(LIMITS_SET_AT_ONCE))
        .forEach(Program::runAll);
  }

  @Override
  public void down() {
    new Program(launcher, "local", "down", "--dir", dir).silent().run();
  }

  @Override
  public List<Node> nodes() {
    return running().map(row -> new Node(row.getFirst(), Long.parseLong(row.get(2)))).toList();
  }

  List<Address> httpOfServers() {
    return running()
        .filter(row -> options.isCombined || row.getFirst().startsWith("server-"))
        .map(row -> Address.parse(row.get(HTTP_COLUMN)))
        .toList();
  }

  /** For a standby. */
  void slowLinkToPrimary(int millis) {
    local("slow-link", "primary", "--millis", millis).silent().run();
  }

  @Override
  public Program killForRestart() {
    local("kill", "store-" + options.stores).silent().run();
    return local("start", "store-" + options.stores);
  }

  @Override
  public List<String> workloadOptions() {
    return options.tls
        ? List.of("--strict", "--tls", dir.resolve("tls/client-local").toString())
        : List.of("--strict");
  }

  Program backup(Path file) {
    return new Program(launcher, "backup", "--dir", dir, file);
  }

  /** Whether the store serves, and all its nodes have caught up. */
  boolean isWell() {
    return new Program(launcher, "status", "--dir", dir)
            .silent()
            .start()
            .onExit()
            .join()
            .exitValue()
        == 0;
  }

  /** The command line that causes a fault here, and mends it. */
  List<String> fault(String name) {
    return List.of(
        "env",
        "SIGNALBOX=" + launcher,
        Program.ROOT.resolve("bin/fault").toString(),
        dir.toString(),
        name);
  }

  /** The words of each such node's row in the status. */
  private Stream<List<String>> running() {
    return new Program(launcher, "local", "status", "--dir", dir)
        .text()
        .lines()
        .map(Options::wordsOf)
        .filter(row -> row.size() > 2 && row.get(2).matches("\\d+"));
  }

  /** The first two count every request, and none is reached. */
  private Program setLimit(int number) {
    String subject =
        switch (number) {
          case 1 -> "--path=/";
          case 2 -> "--address=127.0.0.0/8";
          default -> "--path=/teams/team-" + number;
        };
    return new Program(launcher, "limit", "set", "--dir", dir, "--force", subject)
        .with(List.of("--writes=10M", "--reads=10M", "--bytes=10GB"))
        .silent();
  }

  private Program local(Object... words) {
    String heap =
        options.heap == null
            ? ""
            : " -Xms%1$s -Xmx%1$s -XX:+AlwaysPreTouch".formatted(options.heap);
    return new Program(launcher, "local")
        .with(List.of(words))
        .with(List.of("--dir", dir))
        .javaOptions("SIGNALBOX_JAVA_OPTS", WATCHED + heap);
  }
}
