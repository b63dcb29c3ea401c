package io.signalbox.system.cli;

import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/**
 * A Java agent that holds a command up once it has printed {@link #STAGE}, until its input is
 * closed. So a test can act at that point, however slow the test is.
 */
public final class HoldAtVerifying extends PrintStream {
  static final String STAGE = "Verifying";

  private HoldAtVerifying(PrintStream out) {
    super(out, true);
  }

  /** Writes the agent into the directory, and gives the option that loads it. */
  static String javaOption(Path directory) throws IOException {
    Class<?> agent = HoldAtVerifying.class;
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.putValue("Premain-Class", agent.getName());
    attributes.put(
        Attributes.Name.CLASS_PATH,
        agent.getProtectionDomain().getCodeSource().getLocation().toString());
    Path jar = directory.resolve("hold.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    return "-javaagent:" + jar;
  }

  public static void premain(String arguments) {
    System.setOut(new HoldAtVerifying(System.out));
  }

  @Override
  public PrintStream printf(String format, Object... arguments) {
    String text = String.format(format, arguments);
    print(text);
    if (text.contains(STAGE)) {
      try {
        var _ = System.in.read();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    return this;
  }
}
