package io.signalbox.system.cli;

import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.CreateMode.PERSISTENT_SEQUENTIAL;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups to a real S3 server. Each command runs as if in a new pod, with no files of its own. */
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
class S3BackupTest {
  private static final String FOLDER = "s3://backups/team one/";
  private static final String FILE = "s3://backups/one.bak";

  @TempDir Path directory;
  private S3Server s3;
  private LocalCluster cluster;

  @BeforeEach
  void start() throws Exception {
    s3 = new S3Server(directory.resolve("s3"));
    cluster = LocalCluster.up(directory.resolve("first"), 1, 1);
  }

  @AfterEach
  void stop() throws IOException {
    if (s3 != null) {
      s3.close();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void aSeriesKeepsItsNewestAndAnEmptyStoreCannotPushThemOut() throws Exception {
    backUp(FOLDER + "mine.bak").orThrow();
    for (String path : List.of("/a", "/b", "/c")) {
      Clients.create(cluster.server(1), path);
      backUp("--keep=2", FOLDER).orThrow();
    }
    String kept = run("backup", "list", FOLDER).orThrow();
    assertThat(kept).hasLineCount(2);
    assertThat(run("backup", "verify", FOLDER).orThrow())
        .contains(kept.lines().findFirst().orElseThrow() + " is sound: 7 nodes");
    assertThat(run("backup", "verify", FOLDER + "mine.bak").orThrow()).contains("4 nodes");

    loseCluster("second");
    assertThat(backUp("--keep=1", FOLDER).output()).contains("stays the newest", "--force");
    assertThat(run("backup", "list", FOLDER).orThrow()).isEqualTo(kept);

    run("restore", "--dir", cluster.directory(), FOLDER).orThrow();
    assertThat(Clients.exists(cluster.server(1), "/c")).isTrue();
    backUp("--keep=1", FOLDER).orThrow();
    assertThat(run("backup", "list", FOLDER).orThrow()).hasLineCount(1);
  }

  @Test
  void aSecondRestoreFromAFreshMachineRepeatsNoNameOfTheFirst() throws Exception {
    Clients.create(cluster.server(1), "/queue");
    backUp(FILE).orThrow();
    List<Path> notesBefore = notesOfThisMachine();

    loseCluster("second");
    run("restore", "--dir", cluster.directory(), "--counter-margin=500000000", FILE).orThrow();
    String first = nextName();
    for (Path note : notesOfThisMachine()) {
      if (!notesBefore.contains(note) && note.toString().contains("_500000000_")) {
        Files.delete(note);
      }
    }
    loseCluster("third");
    run("restore", "--dir", cluster.directory(), FILE).orThrow();

    assertThat(first).isGreaterThan("/queue/0499999999");
    assertThat(nextName()).isGreaterThan(first);
  }

  @Test
  void anUploadThatIsCutShortReplacesNothingAndOneThatIsOnlyDisturbedSucceeds() throws Exception {
    Clients.create(cluster.server(1), "/small");
    assertThat(backupAge()).isZero();
    backUp(FILE).orThrow();
    Eventually.holds(() -> assertThat(backupAge()).isPositive());
    byte[] data = new byte[1_000_000];
    new Random(1).nextBytes(data);
    try (ZooKeeper client = Clients.connect(cluster.server(1))) {
      for (int i = 0; i < 20; i++) {
        client.create("/large-" + i, data, OPEN_ACL_UNSAFE, PERSISTENT);
      }
    }

    double age = backupAge();
    s3.cutsRequest = it -> it.contains("partNumber=2");
    assertThat(backUp(FILE).output()).contains("cannot write " + FILE);
    assertThat(run("backup", "verify", FILE).orThrow()).contains("5 nodes");
    assertThat(backupAge()).isGreaterThan(age);

    var hasCut = new AtomicBoolean();
    var hasLost = new AtomicBoolean();
    s3.cutsRequest = it -> it.contains("partNumber=2") && !hasCut.getAndSet(true);
    s3.losesAnswer =
        it -> it.startsWith("POST") && it.contains("uploadId=") && !hasLost.getAndSet(true);
    backUp(FILE).orThrow();
    assertThat(List.of(hasCut.get(), hasLost.get())).containsOnly(true);
    try (ZooKeeper client = Clients.connect(cluster.server(1))) {
      client.delete("/large-19", -1);
      run("restore", "--dir", cluster.directory(), FILE, "--path", "/large-19").orThrow();
      assertThat(client.getData("/large-19", false, null)).isEqualTo(data);
    }
  }

  @Test
  void aRestoreStopsIfS3FailsAtItsNoteAndCanBeRunAgain() throws Exception {
    backUp(FILE).orThrow();
    loseCluster("second");

    for (String method : List.of("HEAD", "PUT")) {
      s3.cutsRequest = it -> it.startsWith(method) && it.contains(".signalbox-last-restore");
      Launcher.Result result = run("restore", "--dir", cluster.directory(), FILE);
      assertThat(result.output()).contains("cannot", ".signalbox-last-restore");
      assertThat(result.status()).isOne();
    }

    s3.cutsRequest = _ -> false;
    run("restore", "--dir", cluster.directory(), FILE).orThrow();
  }

  @Test
  void aProfileGivesTheKeysAndTheRegion() throws Exception {
    Map<String, String> environment = s3.environment();
    String profile =
        """
        [profile site]
        region = eu-north-1
        aws_access_key_id = %s
        aws_secret_access_key = %s
        """
            .formatted(
                environment.remove("AWS_ACCESS_KEY_ID"),
                environment.remove("AWS_SECRET_ACCESS_KEY"));
    environment.remove("AWS_REGION");
    environment.put("AWS_DEFAULT_PROFILE", "site");
    environment.put(
        "AWS_CONFIG_FILE", Files.writeString(directory.resolve("config"), profile).toString());
    var isSignedForIt = new AtomicBoolean();
    s3.cutsRequest =
        it -> {
          isSignedForIt.compareAndSet(false, it.contains("/eu-north-1/s3/"));
          return false;
        };

    run(environment, "backup", "--dir", cluster.directory(), FILE).orThrow();

    assertThat(isSignedForIt).isTrue();
    environment.put("AWS_CA_BUNDLE", directory.resolve("config").toString());
    assertThat(run(environment, "backup", "verify", FILE).output()).contains("AWS_CA_BUNDLE");
  }

  @Test
  void eachMistakeIsExplainedInOneLine() throws Exception {
    Map<String, String> wrongKey = s3.environment();
    wrongKey.put("AWS_SECRET_ACCESS_KEY", "wrong");

    assertThat(run(wrongKey, "backup", "--dir", cluster.directory(), FILE).output())
        .hasLineCount(1)
        .contains("denies access");
    assertThat(backUp("s3://no-such/one.bak").output())
        .hasLineCount(1)
        .contains("bucket does not exist");
    assertThat(run("backup", "verify", FILE).output()).hasLineCount(1).contains("no such file");
    assertThat(run("backup", "verify", FOLDER).output()).hasLineCount(1).contains("has no backup");
  }

  @Test
  void aForgottenSlashCannotHideASeries() throws Exception {
    backUp(FOLDER).orThrow();
    String slashless = FOLDER.substring(0, FOLDER.length() - 1);

    assertThat(backUp(slashless).output()).hasLineCount(1).contains("add a slash");
    assertThat(run("backup", "verify", slashless).output()).contains("add a slash");
    assertThat(run("backup", "list", FOLDER).orThrow()).hasLineCount(1);

    backUp(FILE).orThrow();
    assertThat(backUp(FILE + "/").output()).hasLineCount(1).contains(FILE + " may hide");
  }

  private double backupAge() throws Exception {
    return Double.parseDouble(
        new Probes(cluster).metrics("server-1").get("signalbox_backup_age_seconds"));
  }

  private static List<Path> notesOfThisMachine() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("/var/tmp"))) {
      return files.filter(it -> it.toString().contains(".signalbox-restore_")).toList();
    }
  }

  private String nextName() throws Exception {
    try (ZooKeeper client = Clients.connect(cluster.server(1))) {
      return client.create("/queue/", null, OPEN_ACL_UNSAFE, PERSISTENT_SEQUENTIAL);
    }
  }

  private void loseCluster(String next) {
    cluster.close();
    cluster = null;
    cluster = LocalCluster.up(directory.resolve(next), 1, 1);
  }

  private Launcher.Result backUp(String... words) throws IOException {
    return run(
        Stream.concat(Stream.of("backup", "--dir", cluster.directory()), Stream.of(words))
            .toArray());
  }

  private Launcher.Result run(Object... words) throws IOException {
    return run(s3.environment(), words);
  }

  private Launcher.Result run(Map<String, String> environment, Object... words) throws IOException {
    Path scratch = Files.createTempDirectory(directory, "scratch");
    environment.put("TMPDIR", scratch.toString());
    environment.put("XDG_STATE_HOME", Files.createTempDirectory(directory, "account").toString());
    Launcher.Result result = Launcher.runWithOnly(environment, words);
    assertThat(scratch).as("what a command leaves behind").isEmptyDirectory();
    return result;
  }
}
