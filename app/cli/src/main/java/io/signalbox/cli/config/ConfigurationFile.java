package io.signalbox.cli.config;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.TypedFile;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;

/**
 * A Java properties file, less the forms that {@link Properties} reads otherwise than people mean
 * them. Those are refused and not mended: a node that has run on a misread store.dir has its data
 * there. No message quotes a line, which may hold a secret.
 */
final class ConfigurationFile {
  private record Trap(Pattern pattern, String cause) {
    Trap(String regex, String cause) {
      this(Pattern.compile(regex), cause);
    }
  }

  private static final Pattern BLANK_OR_COMMENT = Pattern.compile("(?s)[\\s\\h]*(([#!;]|//).*)?");
  private static final Pattern CONTINUED = Pattern.compile("(?<!\\\\)(\\\\\\\\)*\\\\$");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(u\\p{XDigit}{4}|[^\\p{Alnum}])");

  /** What {@link #escape} must keep from the traps. */
  private static final Pattern SPECIAL =
      Pattern.compile("[\\\\#;!\"'`\\p{Pi}\\p{Pf}~$]|^=|(?<=\\s)/");

  /** They are looked for once each escape has been blanked out. */
  private static final List<Trap> TRAPS =
      List.of(
          new Trap("[\\x00\\uFFFD]", "it is not in UTF-8: save the file as that"),
          new Trap(
              "[\\p{Cf}\\p{Z}\\p{Cc}&&[^ \\t]]",
              "it has an invisible character, such as a no-break space: type it again"),
          new Trap(
              "\\s([#;!]|//)|=#|#\\s|[#;]\\s*$",
              "a comment or a semicolon would become part of the value: give a comment a line of"
                  + " its own, or write a backslash before a character that is meant"),
          new Trap(
              "[=:,\\s][\"'`\\p{Pi}\\p{Pf}]|[\"'`\\p{Pi}\\p{Pf}]\\s*$",
              "quotes would become part of the value: leave them out, or write a backslash before"
                  + " each that is meant"),
          new Trap("\\\\", "a backslash begins an escape: write / or \\\\ in a path"),
          new Trap(
              "[=:,\\s][~$]|\\$[\\p{Alpha}_({]",
              "~ and $VARIABLES are not expanded: write the value out, or write a backslash before"
                  + " a character that is meant"),
          new Trap("^[^=:]*[=:]\\s*=", "it has a second = before its value"));

  private final Map<String, String> values = new HashMap<>();
  private final Map<String, Integer> lineNumbers = new HashMap<>();

  private ConfigurationFile() {}

  static Map<String, String> read(Path path) {
    ConfigurationFile file = new ConfigurationFile();
    List<String> lines = TypedFile.read(path).replaceFirst("^\\uFEFF", "").lines().toList();
    int next = 0;
    while (next < lines.size()) {
      int number = next + 1;
      String line = lines.get(next++);
      if (BLANK_OR_COMMENT.matcher(line).matches()) {
        continue;
      }
      try {
        while (CONTINUED.matcher(line).find()) {
          line = join(line, next < lines.size() ? lines.get(next++) : "");
        }
        file.add(line, number);
      } catch (CommandFailure mistake) {
        throw TypedFile.mistake(path, number, String.valueOf(mistake.getMessage()));
      }
    }
    return file.values;
  }

  /** A value as it must be written. */
  static String escape(String value) {
    return SPECIAL.matcher(value).replaceAll("\\\\$0");
  }

  private static String join(String line, String next) {
    if (next.contains("=")
        && Configuration.all().stream().anyMatch(it -> next.contains(it.key()))) {
      throw new CommandFailure("the backslash at its end would make the next line part of it");
    }
    return line.substring(0, line.length() - 1) + next.stripLeading();
  }

  private void add(String line, int number) {
    String plain = ESCAPE.matcher(line).replaceAll("_");
    for (Trap trap : TRAPS) {
      if (trap.pattern.matcher(plain).find()) {
        throw new CommandFailure(trap.cause);
      }
    }
    Properties parsed = new Properties();
    try {
      parsed.load(new StringReader(line));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    for (String key : parsed.stringPropertyNames()) {
      String value = parsed.getProperty(key).strip();
      Configuration.check(key, value);
      if (!value.equals(values.getOrDefault(key, value))) {
        throw new CommandFailure(
            "%s is given twice, with another value on line %d"
                .formatted(key, lineNumbers.get(key)));
      }
      values.put(key, value);
      lineNumbers.put(key, number);
    }
  }
}
