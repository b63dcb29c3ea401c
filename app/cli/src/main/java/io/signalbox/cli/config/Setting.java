package io.signalbox.cli.config;

import java.util.function.Function;

/**
 * One key of the configuration.
 *
 * @param parser throws {@link IllegalArgumentException}, saying what it expected
 * @param secret whether its value must stay out of all that is printed or logged
 * @param isReloadable whether a running node takes a new value at SIGHUP
 */
public record Setting<T>(
    String key,
    Function<String, T> parser,
    String defaultText,
    String help,
    boolean secret,
    boolean isReloadable) {
  public Setting(String key, Function<String, T> parser, String defaultText, String help) {
    this(key, parser, defaultText, help, false, false);
  }

  static <T> Setting<T> reloadable(
      String key, Function<String, T> parser, String defaultText, String help) {
    return new Setting<>(key, parser, defaultText, help, false, true);
  }

  Setting<T> asSecret() {
    return new Setting<>(key, parser, defaultText, help, true, isReloadable);
  }
}
