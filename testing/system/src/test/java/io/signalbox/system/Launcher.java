package io.signalbox.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;

/** Runs {@code bin/signalbox} as a user would. */
public final class Launcher {
  /** Tests run in their module's directory. */
  private static final Path SCRIPT = Path.of("../../bin/signalbox").toAbsolutePath().normalize();

  /**
   * Many clusters run at once, and the collector would let each grow to its limit. Few of their
   * nodes live long enough to repay the second compiler: see
   * journal/decisions/testing/a-gate-in-minutes.md.
   */
  private static final String JAVA_OPTIONS = "-Xmx1g -XX:TieredStopAtLevel=1";

  private Launcher() {}

  /** How a command ended, with its standard output and error together. */
  public record Result(int status, String output) {
    /** The output of a command that had to succeed. */
    public String orThrow() {
      if (status != 0) {
        throw new AssertionError("signalbox exited with " + status + ":\n" + output);
      }
      return output;
    }
  }

  /** Runs a command to its end. */
  public static Result run(Object... arguments) {
    return finish(start(arguments));
  }

  /** The same, with these variables in place of any that would lead S3's client elsewhere. */
  public static Result runWithOnly(Map<String, String> variables, Object... arguments) {
    var process = new ProcessBuilder(SCRIPT.toString());
    process.environment().keySet().removeIf(it -> it.matches("(?i)AWS_.*|.*_proxy"));
    process.environment().putAll(variables);
    return finish(start(process, arguments));
  }

  /** Waits for a command to end, and gives what has not been read of its output. */
  public static Result finish(Process process) {
    try {
      String output = process.inputReader().readAllAsString();
      return new Result(process.onExit().join().exitValue(), output);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      process.destroyForcibly();
    }
  }

  /** Starts a command. The caller reads its output, which includes its errors, and ends it. */
  public static Process start(Object... arguments) {
    return start(new ProcessBuilder(SCRIPT.toString()), arguments);
  }

  /** The same, with one more option for its JVM. */
  public static Process startWithJavaOption(String option, Object... arguments) {
    return start(withJavaOption(option, new ProcessBuilder(SCRIPT.toString())), arguments);
  }

  /** The same, for a command that may have only so many files open. */
  public static Process startWithJavaOption(int descriptors, String option, Object... arguments) {
    return start(withJavaOption(option, limitedTo(descriptors)), arguments);
  }

  /** Starts a command that may have only so many files open. The caller ends it. */
  public static Process startWithDescriptors(int limit, Path output, Object... arguments) {
    return start(limitedTo(limit).redirectOutput(output.toFile()), arguments);
  }

  private static ProcessBuilder limitedTo(int descriptors) {
    String limited = "ulimit -n " + descriptors + " && exec \"$0\" \"$@\"";
    return new ProcessBuilder("bash", "-c", limited, SCRIPT.toString());
  }

  private static ProcessBuilder withJavaOption(String option, ProcessBuilder process) {
    process.environment().put("SIGNALBOX_JAVA_OPTS", JAVA_OPTIONS + " " + option);
    return process;
  }

  private static Process start(ProcessBuilder process, Object[] arguments) {
    for (Object argument : arguments) {
      process.command().add(argument.toString());
    }
    process.redirectErrorStream(true);
    process.environment().putIfAbsent("SIGNALBOX_JAVA_OPTS", JAVA_OPTIONS);
    try {
      return process.start();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
