package io.signalbox.cli.config;

import java.util.function.Function;

/**
 * One key of the configuration.
 *
 * @param parser throws {@link IllegalArgumentException}, saying what it expected
 */
public record Setting<T>(String key, Function<String, T> parser, String defaultText, String help) {}
