package io.signalbox.bench.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** async-profiler in every node. The script has fetched it. */
record Profiler(List<Cluster.Node> nodes, Path dir) {
  void start() throws IOException {
    Files.createDirectories(dir);
    Program.runAll(
        nodes.stream()
            .map(node -> tell(node, "start,event=cpu,interval=5ms,alloc=2m,file=" + fileOf(node)))
            .toList());
  }

  /** Gives the recordings. A node that a fault has killed has what it had written by then. */
  List<String> stop() {
    Program.runAll(
        nodes.stream()
            .filter(node -> ProcessHandle.of(node.pid()).isPresent())
            .map(node -> tell(node, "stop"))
            .toList());
    return nodes.stream().map(this::fileOf).toList();
  }

  void startStacks() throws IOException {
    Files.createDirectories(dir);
    Program.runAll(
        nodes.stream().map(node -> tell(node, "start,event=cpu,interval=1ms,threads")).toList());
  }

  void stopStacks() {
    String order = "stop,collapsed,threads,file=";
    Program.runAll(
        nodes.stream()
            .map(node -> tell(node, order + dir.resolve(node.name() + ".stacks")))
            .toList());
  }

  private String fileOf(Cluster.Node node) {
    return dir.resolve(node.name() + ".jfr").toString();
  }

  private static Program tell(Cluster.Node node, String order) {
    String platform = System.getProperty("os.arch").equals("amd64") ? "linux-x64" : "linux-arm64";
    Path agent = Path.of(System.getProperty("signalbox.profiler"), platform, "libasyncProfiler.so");
    return Program.jcmd(node, "JVMTI.agent_load", agent, '"' + order + '"').silent();
  }
}
