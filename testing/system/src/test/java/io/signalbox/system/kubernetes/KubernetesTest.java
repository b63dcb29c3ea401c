package io.signalbox.system.kubernetes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.signalbox.system.clients.Programs;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the {@link KubernetesStory} in namespaces of its own, with which all its processes end. */
@Tag("nightly")
@Timeout(value = 1800, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KubernetesTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void theChartKeepsTheStoreServing() throws Exception {
    tell("");
  }

  @Test
  void itsOptionsWorkAndItTakesBackups() throws Exception {
    tell(Programs.find("minio").toAbsolutePath().toString());
  }

  private void tell(String minio) throws Exception {
    Programs.need("kubernetes-helm", Tools.program("helm").toString());
    Programs.need("kubernetes-server", Tools.program("kube-apiserver").toString());
    assumeTrue(System.getProperty("user.name").equals("root"), "needs root, for its namespaces");
    System.out.println("The logs are in " + directory);
    String tarball = Tools.run("../../bin/release", directory).lines().toList().getLast();
    Tools.run("tar", "-C", directory, "-xf", tarball);
    Path hosts = directory.resolve("names/hosts");

    Process story =
        Programs.command(
                "unshare",
                "--net",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                Path.of(System.getProperty("java.home"), "bin/java"),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-Djdk.net.hosts.file=" + hosts,
                "-Dsun.net.inetaddr.ttl=0",
                "-Dsun.net.inetaddr.negative.ttl=0",
                "-cp",
                System.getProperty("java.class.path"),
                KubernetesStory.class.getName(),
                directory,
                tarball.replaceFirst("\\.tar\\.gz$", ""),
                minio)
            .start();
    try {
      story.inputReader().lines().forEach(System.out::println);
      assertThat(story.waitFor()).as("the story's exit status, after its output").isZero();
    } finally {
      story.destroyForcibly();
    }
  }
}
