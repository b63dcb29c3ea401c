package io.signalbox.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What this machine's other processes have open. Only Linux tells, and only of the processes of the
 * same user unless this is root's.
 */
final class LocalProcesses {
  /** The columns of the kernel's table of sockets, and the state of one that listens. */
  private static final int ADDRESS = 1;

  private static final int STATE = 3;
  private static final int INODE = 9;
  private static final String LISTENING = "0A";

  private LocalProcesses() {}

  static Optional<ProcessHandle> withFileOpenIn(Path folder) {
    return others()
        .filter(each -> openFiles(each).stream().anyMatch(file -> folder.equals(file.getParent())))
        .findFirst();
  }

  /** A process, and every address that it listens on. */
  record Listener(ProcessHandle process, List<InetSocketAddress> addresses) {}

  /** Those that listen on one of these ports. */
  static List<Listener> listeningOn(Collection<Integer> ports) {
    Map<String, InetSocketAddress> listeners = listeners();
    return others()
        .map(
            process -> {
              Stream<String> files = openFiles(process).stream().map(Path::toString);
              return new Listener(
                  process, files.filter(listeners::containsKey).map(listeners::get).toList());
            })
        .filter(each -> each.addresses.stream().anyMatch(it -> ports.contains(it.getPort())))
        .toList();
  }

  /** Zero once it has ended. */
  static int countThreads(ProcessHandle process) {
    String[] threads = Path.of("/proc/" + process.pid() + "/task").toFile().list();
    return threads == null ? 0 : threads.length;
  }

  /** Java's own way stops after 4 kB, which a class path may fill. */
  static List<String> commandOf(ProcessHandle process) {
    try {
      byte[] words = Files.readAllBytes(Path.of("/proc/" + process.pid() + "/cmdline"));
      return List.of(new String(words, UTF_8).split("\0"));
    } catch (IOException ended) {
      return List.of();
    }
  }

  /** The file that a process means by this name, even from within a container. */
  static Path resolve(ProcessHandle process, String name) {
    return Path.of("/proc/" + process.pid(), name.startsWith("/") ? "root" : "cwd", name);
  }

  static Stream<ProcessHandle> others() {
    return ProcessHandle.allProcesses().filter(process -> !process.equals(ProcessHandle.current()));
  }

  private static List<Path> openFiles(ProcessHandle process) {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + process.pid() + "/fd"))) {
      return descriptors.flatMap(LocalProcesses::target).toList();
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
  }

  private static Stream<Path> target(Path descriptor) {
    try {
      return Stream.of(Files.readSymbolicLink(descriptor));
    } catch (IOException closedMeanwhile) {
      return Stream.empty();
    }
  }

  /** By the name that a descriptor of each leads to. */
  private static Map<String, InetSocketAddress> listeners() {
    Map<String, InetSocketAddress> listeners = new HashMap<>();
    for (String table : List.of("/proc/net/tcp", "/proc/net/tcp6")) {
      try (Stream<String> lines = Files.lines(Path.of(table))) {
        Stream<String[]> rows = lines.map(line -> line.strip().split(" +"));
        for (String[] row : rows.filter(each -> each[STATE].equals(LISTENING)).toList()) {
          listeners.put("socket:[" + row[INODE] + "]", parse(row[ADDRESS]));
        }
      } catch (IOException | UncheckedIOException _) {
        // This machine lacks that kind of address, or is no Linux.
      }
    }
    return listeners;
  }

  /** The host is in words of four bytes, each in the machine's own order. */
  private static InetSocketAddress parse(String hex) throws IOException {
    int colon = hex.indexOf(':');
    ByteBuffer bytes = ByteBuffer.allocate(colon / 2).order(ByteOrder.nativeOrder());
    for (int word = 0; word < colon; word += 8) {
      bytes.putInt(Integer.parseUnsignedInt(hex, word, word + 8, 16));
    }
    InetAddress host = InetAddress.getByAddress(bytes.array());
    return new InetSocketAddress(
        host.isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : host,
        Integer.parseInt(hex.substring(colon + 1), 16));
  }
}
