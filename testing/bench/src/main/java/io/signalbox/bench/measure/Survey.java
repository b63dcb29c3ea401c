package io.signalbox.bench.measure;

import io.signalbox.bench.survey.Comparison;
import io.signalbox.bench.survey.Figures;
import io.signalbox.bench.survey.SurveyCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The run {@code survey}, which has a JVM with the stock client on its classpath. */
final class Survey {
  private Survey() {}

  static boolean is(String run) {
    return Options.wordsOf(run).getFirst().equals("survey");
  }

  /** The words follow 'survey' in the run. */
  static Program program(
      Cluster cluster, Options options, List<Cluster.Node> nodes, List<String> words)
      throws IOException {
    new Program(Program.ROOT.resolve("bin/zookeeper-reference"), "fetch").run();
    Program survey =
        new Program("timeout", options.limitSeconds)
            .with(List.of(Path.of(System.getProperty("java.home"), "bin", "java")))
            .with(Options.wordsOf("-XX:+UseParallelGC -Xms2g -Xmx2g -XX:+AlwaysPreTouch"))
            .with(List.of("--enable-native-access=ALL-UNNAMED"))
            .with(List.of("--sun-misc-unsafe-memory-access=allow"))
            .with(List.of("-Dorg.slf4j.simpleLogger.defaultLogLevel=off"))
            .with(List.of("-Dslf4j.provider=org.slf4j.simple.SimpleServiceProvider"))
            .with(List.of("-Dslf4j.internal.verbosity=ERROR"))
            .with(new Security(cluster.dir(), options).forClient())
            .with(List.of("-cp", classpath(), SurveyCommand.class.getName()))
            .with(List.of("--connect", Files.readString(cluster.dir().resolve("connect")).strip()));
    for (Cluster.Node node : nodes) {
      survey.with(
          List.of(node.kind().equals("store") ? "--store-pid" : "--server-pid", node.pid()));
    }
    return survey.with(words);
  }

  /** Each side has a result for each of its turns. */
  static List<String> compare(List<Path> first, List<Path> second) throws IOException {
    return Comparison.lines(read(first), read(second));
  }

  private static List<Figures> read(List<Path> results) throws IOException {
    List<Figures> all = new ArrayList<>();
    for (Path result : results) {
      all.addAll(Figures.read(result));
    }
    return all;
  }

  /** The client gets the libraries that it came with, and of ours only what the survey needs. */
  private static String classpath() {
    List<String> jars = new ArrayList<>(List.of(Program.ROOT + "/dist/reference/*"));
    for (String jar : System.getProperty("java.class.path").split(":", -1)) {
      if (jar.matches(".*/(signalbox-bench|picocli|gson|HdrHistogram)-[^/]*")) {
        jars.add(jar);
      }
    }
    return String.join(":", jars);
  }
}
