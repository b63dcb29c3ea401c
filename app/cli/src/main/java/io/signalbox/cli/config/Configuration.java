package io.signalbox.cli.config;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.runtime.Address;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;

/** A value for every {@link Setting}. It is immutable, and valid if it exists. */
public final class Configuration {
  private static final List<Setting<?>> ALL = findDeclared();

  /** The name of the file in a local cluster's directory. */
  public static final String LOCAL_FILE = "signalbox.properties";

  /** The wire carries a session's timeout as an int32 of milliseconds. */
  private static final Duration MAX_SESSION_TIMEOUT = Duration.ofMillis(Integer.MAX_VALUE);

  private static final String HIDDEN = "(hidden)";

  private final Map<String, String> given;
  private final Supplier<List<Address>> latestStoreNodes;

  /** Takes the values that differ from the defaults, or throws {@link CommandFailure}. */
  public Configuration(Map<String, String> given) {
    this(given, List::of);
  }

  private Configuration(Map<String, String> given, Supplier<List<Address>> latestStoreNodes) {
    this.latestStoreNodes = latestStoreNodes;
    this.given = Map.copyOf(given);
    given.forEach((key, value) -> check(key, value.strip()));
    if (usesFoundationDb() && isGiven(Settings.STORE_NODES)) {
      throw new CommandFailure("both FoundationDB and store.nodes are given: choose one store");
    }
    if (get(ClientSettings.SESSION_MIN_TIMEOUT).compareTo(get(ClientSettings.SESSION_MAX_TIMEOUT))
        > 0) {
      throw new CommandFailure("session.min-timeout is longer than session.max-timeout");
    }
    if (get(ClientSettings.SESSION_MAX_TIMEOUT).compareTo(MAX_SESSION_TIMEOUT) > 0) {
      throw new CommandFailure("session.max-timeout is longer than clients can be told: 24 days");
    }
  }

  /** Reads the lines of {@code key=value} in a Java properties file. */
  public static Map<String, String> read(Path file) {
    return ConfigurationFile.read(file);
  }

  /** This configuration, whose store.nodes came from that file. A pipe can be read only once. */
  public Configuration following(Path file) {
    return Files.isRegularFile(file) ? new Configuration(given, new ListedNodes(file)) : this;
  }

  /** What its file has lately named as store.nodes, if anything. Asking never blocks. */
  public Supplier<List<Address>> latestStoreNodes() {
    return latestStoreNodes;
  }

  public <T> T get(Setting<T> setting) {
    return parse(setting, text(setting));
  }

  /** Throws {@link CommandFailure} unless a setting has the key, and can have the value. */
  static void check(String key, String value) {
    Object _ = parse(named(key), value);
  }

  private static <T> T parse(Setting<T> setting, String text) {
    try {
      return setting.parser().apply(text);
    } catch (IllegalArgumentException invalid) {
      String shown = setting.secret() ? HIDDEN : text;
      throw new CommandFailure(setting.key() + "=" + shown + ": " + invalid.getMessage());
    }
  }

  /** Whether the setting has another value than its default. */
  boolean isChanged(Setting<?> setting) {
    return !get(setting).equals(parse(setting, setting.defaultText()));
  }

  /** This configuration with one value replaced, unless the new one is null. */
  public Configuration with(Setting<?> setting, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    Map<String, String> values = new HashMap<>(given);
    values.put(setting.key(), value.toString());
    return new Configuration(
        values, setting.equals(Settings.STORE_NODES) ? List::of : latestStoreNodes);
  }

  /** The same for a setting that is a list. An empty one changes nothing. */
  public Configuration withList(Setting<?> setting, List<?> items) {
    String text = items.stream().map(Object::toString).collect(Collectors.joining(","));
    return with(setting, items.isEmpty() ? null : text);
  }

  /** This configuration with another default for one setting. */
  public Configuration withDefault(Setting<?> setting, Object value) {
    return isGiven(setting) ? this : with(setting, value);
  }

  /** The settings that mean something else in the other configuration. */
  public List<Setting<?>> differencesFrom(Configuration other) {
    return all().stream().filter(it -> !get(it).equals(other.get(it))).toList();
  }

  /** This configuration, with the other's values of the settings that can be reloaded. */
  public Configuration withReloaded(Configuration other) {
    // A file that is being saved, or was saved to a full disk, would turn the audit log off.
    if (namesStore() && !other.namesStore()) {
      throw new CommandFailure("the file no longer names a store, so it is empty or cut short");
    }
    Map<String, String> values = new HashMap<>(given);
    all().stream()
        .filter(Setting::isReloadable)
        .forEach(it -> values.compute(it.key(), (key, _) -> other.given.get(key)));
    return new Configuration(values);
  }

  private boolean namesStore() {
    return isGiven(Settings.STORE_NODES) || usesFoundationDb();
  }

  public boolean usesFoundationDb() {
    return get(ExternalStoreSettings.FOUNDATIONDB_CLUSTER_FILE).isPresent();
  }

  /** This configuration, for a command that knows only the built-in store. */
  public Configuration forBuiltInStore(String otherwise) {
    if (usesFoundationDb()) {
      throw new CommandFailure("this is for the built-in store. With FoundationDB, " + otherwise);
    }
    return this;
  }

  public boolean isGiven(Setting<?> setting) {
    return given.containsKey(setting.key());
  }

  /** A file that {@link #read} accepts: every key with its help, the defaults commented out. */
  public String render() {
    return render(this::text);
  }

  /** The same for people to read, and so without the secrets. */
  public String describe() {
    return render(this::shown);
  }

  private String render(Function<Setting<?>, String> value) {
    return all().stream()
        .map(
            setting ->
                "# %s\n%s%s=%s\n"
                    .formatted(
                        setting.help() + (setting.isReloadable() ? " SIGHUP reloads this." : ""),
                        isGiven(setting) ? "" : "#",
                        setting.key(),
                        ConfigurationFile.escape(value.apply(setting))))
        .collect(Collectors.joining("\n"));
  }

  /** The value as anyone may see it. */
  public String shown(Setting<?> setting) {
    if (setting.secret() && isGiven(setting)) {
      return HIDDEN;
    }
    Object value = get(setting);
    return value instanceof Boolean || value instanceof String ? value.toString() : text(setting);
  }

  private String text(Setting<?> setting) {
    return given.getOrDefault(setting.key(), setting.defaultText()).strip();
  }

  /** Every setting, by key. */
  static List<Setting<?>> all() {
    return ALL;
  }

  /** To add a setting, declare it in one of these classes. */
  private static List<Setting<?>> findDeclared() {
    return Stream.of(
            Settings.class,
            ClientSettings.class,
            SecuritySettings.class,
            MonitoringSettings.class,
            ExternalStoreSettings.class)
        .flatMap(type -> Arrays.stream(type.getFields()))
        .<Setting<?>>map(
            field -> {
              try {
                return (Setting<?>) field.get(null);
              } catch (IllegalAccessException impossible) {
                throw new IllegalStateException(impossible);
              }
            })
        .sorted(Comparator.comparing(Setting::key))
        .toList();
  }

  private static Setting<?> named(String key) {
    return all().stream()
        .filter(it -> it.key().equals(key))
        .findAny()
        .orElseThrow(() -> unknown(key));
  }

  private static CommandFailure unknown(String key) {
    Setting<?> nearest =
        all().stream()
            .min(Comparator.comparingInt(known -> distance(key, known.key())))
            .orElseThrow();
    return new CommandFailure(
        "unknown setting '" + key + "'. Did you mean '" + nearest.key() + "'?");
  }

  /** A key that lacks only its prefix is as near as one with a wrong letter. */
  private static int distance(String key, String known) {
    return known.endsWith("." + key)
        ? 1
        : LevenshteinDistance.getDefaultInstance().apply(key.toLowerCase(Locale.ROOT), known);
  }
}
