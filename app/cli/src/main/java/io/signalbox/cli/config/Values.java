package io.signalbox.cli.config;

import io.signalbox.runtime.Address;
import io.signalbox.server.auth.Subnet;
import io.signalbox.store.layout.Layout;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parsers for the kinds of value that settings have. */
final class Values {
  private static final Pattern DURATION = Pattern.compile("([1-9][0-9]{0,5}) ?(ms|s|m)");

  private static final Pattern SIZE = Pattern.compile("([1-9][0-9]{0,6}) ?([mg])(i?b)?");

  private Values() {}

  static String text(String text) {
    expect(!text.isEmpty(), "a value");
    expect(!text.matches(".*\\s[a-z]+\\.[a-z-]+ ?=.*"), "each setting on a line of its own");
    return text;
  }

  /** An IPv6 address has several colons, and a port's is the only one or follows a bracket. */
  static String host(String text) {
    expect(
        text.matches("[^\\s,;]+") && !text.matches("([^:]*|.*]):[^:]*"),
        "one host, without a port");
    return text;
  }

  /** An empty value means none. */
  static <T> Function<String, Optional<T>> optional(Function<String, T> parser) {
    return text -> text.isEmpty() ? Optional.empty() : Optional.of(parser.apply(text));
  }

  static String digest(String text) {
    expect(
        text.matches("[^:\\[]*:[A-Za-z0-9+/]{27}="),
        "USER:BASE64, where BASE64 is the SHA-1 of USER:PASSWORD");
    return text;
  }

  static String subnet(String text) {
    expect(Subnet.parse(text).isPresent(), "addresses or subnets, such as 10.0.0.7 or 10.1.0.0/24");
    return text;
  }

  static boolean flag(String text) {
    return oneOf("true", "false").apply(text).equals("true");
  }

  static int port(String text) {
    return between(0, 0xffff).apply(text);
  }

  static Function<String, Integer> between(int min, int max) {
    return text -> {
      String expected = "a whole number from " + min + " to " + max;
      expect(text.matches("[0-9]{1,10}"), expected);
      long value = Long.parseLong(text);
      expect(value >= min && value <= max, expected);
      return (int) value;
    };
  }

  static Function<String, String> oneOf(String... choices) {
    return text -> {
      String choice = text.toLowerCase(Locale.ROOT);
      expect(List.of(choices).contains(choice), "one of " + String.join(", ", choices));
      return choice;
    };
  }

  /** With commas between. None at all is allowed, and a star means all, as in ZooKeeper. */
  static Function<String, List<String>> someOf(String... choices) {
    return text -> text.equals("*") ? List.of(choices) : listOf(oneOf(choices)).apply(text);
  }

  static Function<String, List<String>> listOf(Function<String, String> parser) {
    return text ->
        text.isEmpty()
            ? List.of()
            : Arrays.stream(text.split(",")).map(String::strip).map(parser).toList();
  }

  /** With commas between. None at all is allowed. */
  static List<String> texts(String text) {
    return listOf(Values::name).apply(text);
  }

  private static String name(String text) {
    expect(text.matches("[^\\s;\\[\\]]+"), "names with only commas between");
    return text;
  }

  static Duration duration(String text) {
    Matcher parts = DURATION.matcher(text);
    expect(parts.matches(), "a duration such as 500ms, 4s or 2m");
    long count = Long.parseLong(parts.group(1));
    return switch (parts.group(2)) {
      case "ms" -> Duration.ofMillis(count);
      case "s" -> Duration.ofSeconds(count);
      default -> Duration.ofMinutes(count);
    };
  }

  /** For a setting that zero turns off. */
  static Duration durationOrZero(String text) {
    return text.matches("0 ?(ms|s|m)?") ? Duration.ZERO : duration(text);
  }

  static long memoryBytes(String text) {
    Matcher parts = SIZE.matcher(text.toLowerCase(Locale.ROOT));
    expect(parts.matches(), "a size such as 512m or 24g");
    long bytes = Long.parseLong(parts.group(1)) << (parts.group(2).equals("g") ? 30 : 20);
    expect(bytes >= 64 << 20, "at least 64m");
    return bytes;
  }

  /** Empty if nobody has said. */
  static String zone(String text) {
    expect(text.matches("[\\w.-]{0,63}"), "up to 63 letters, digits, dots and dashes");
    return text;
  }

  static Address address(String text) {
    Address address = Address.parse(text);
    expect(address.host().matches("[^\\s;]*"), "only commas between addresses");
    expect(address.port() != 0, "ports other than 0");
    return address;
  }

  static List<Address> storeNodes(String text) {
    List<Address> addresses =
        Arrays.stream(text.split(",", -1)).map(String::strip).map(Values::address).toList();
    expect(Set.copyOf(addresses).size() == addresses.size(), "each address only once");
    expect(addresses.size() <= Layout.MAX_MEMBERS, "at most " + Layout.MAX_MEMBERS + " nodes");
    return addresses;
  }

  private static void expect(boolean condition, String expected) {
    if (!condition) {
      throw new IllegalArgumentException("expected " + expected);
    }
  }
}
