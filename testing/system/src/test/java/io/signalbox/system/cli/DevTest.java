package io.signalbox.system.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Address;
import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DevTest {
  private static final Pattern SERVING = Pattern.compile("serving on (127\\.0\\.0\\.1:\\d+)");

  private final List<Process> processes = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void kill() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void dataSurvivesAKill() throws Exception {
    Clients.create(startDev().toString(), "/kept");
    kill();
    assertThat(Clients.exists(startDev().toString(), "/kept")).isTrue();
    // The one that was killed had another port, and is not missed.
    Eventually.holds(
        () ->
            assertThat(Launcher.run("status", "--dir", directory.resolve("data")).output())
                .contains("1 of 1 server is serving"));
  }

  @Test
  void itAnswersRuok() throws IOException {
    Address address = startDev();
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write("ruok".getBytes(US_ASCII));
      assertThat(socket.getInputStream().readAllBytes()).asString(US_ASCII).isEqualTo("imok");
    }
  }

  @Test
  void aSecondOneCanHaveNeitherItsPortNorItsDirectory() throws IOException {
    Address address = startDev();
    Launcher.Result samePort =
        Launcher.run("dev", "--port", address.port(), "--dir", directory.resolve("other"));
    assertThat(samePort.status()).isEqualTo(1);
    assertThat(samePort.output())
        .contains("signalbox: cannot listen on " + address + ": Address already in use\n")
        .doesNotContain("\tat ");

    Launcher.Result sameData = Launcher.run("dev", "--port", 0, "--dir", directory.resolve("data"));
    assertThat(sameData.status()).isEqualTo(1);
    assertThat(sameData.output()).hasLineCount(1).contains(directory.resolve("data").toString());
  }

  private Address startDev() throws IOException {
    Process process = Launcher.start("dev", "--port", 0, "--dir", directory.resolve("data"));
    processes.add(process);
    StringBuilder output = new StringBuilder();
    for (String line; (line = process.inputReader().readLine()) != null; ) {
      output.append(line).append('\n');
      Matcher serving = SERVING.matcher(line);
      if (serving.find()) {
        assertThat(output).as("the JVM's warnings").doesNotContain("WARNING", "[warning]");
        return Address.parse(serving.group(1));
      }
    }
    throw new AssertionError("dev ended:\n" + output);
  }
}
