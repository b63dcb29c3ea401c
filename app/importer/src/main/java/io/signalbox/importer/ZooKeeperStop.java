package io.signalbox.importer;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.TypedFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * When a following import may let clients in. The operator says so by making a file, since a
 * ZooKeeper that has merely crashed will come back. But two services that both run would each give
 * out the same lock, so it also takes evidence: a server has stopped only if it was seen to run and
 * then to stop. So does the claim that the log which was followed has the ensemble's {@link
 * LastWrite}.
 */
final class ZooKeeperStop implements AutoCloseable {
  /** What the operator writes in the file to vouch that ZooKeeper has stopped. */
  static final String FORCE = "force";

  /** The same for a tree whose number of nodes is not ZooKeeper's. */
  private static final String INCOMPLETE = "incomplete";

  private final Path file;
  private final DataFiles files;
  private final Membership membership;
  private final List<InetSocketAddress> clientAddresses;
  private final FollowedServer followed;
  private final Sightings sightings;

  /** None for a server that stands alone, which logs each write before it acknowledges it. */
  private Optional<EnsembleWatch> watch = Optional.empty();

  private EnsembleConfig ensemble = EnsembleConfig.UNKNOWN;

  /** The highest that a server which stands alone has shown, if the operator has named it. */
  private long loneZxid;

  ZooKeeperStop(
      Path file,
      DataFiles files,
      Membership membership,
      List<InetSocketAddress> clientAddresses,
      Set<Long> stopped) {
    this.membership = membership;
    this.file = file.toAbsolutePath();
    this.files = files;
    this.clientAddresses = clientAddresses;
    this.followed = new FollowedServer(files, clientAddresses);
    this.sightings = new Sightings(stopped, Probes::port);
    if (Files.exists(this.file)) {
      throw new CommandFailure(this.file + " is there already, and would cut over: remove it");
    } else if (!Files.isDirectory(this.file.resolveSibling("."))) {
      throw new CommandFailure(this.file.getParent() + " is not a directory");
    }
  }

  Path file() {
    return file;
  }

  boolean isAskedFor() {
    return Files.exists(file);
  }

  /** Begins to watch the ensemble, or goes on with its latest members. */
  void watch(EnsembleConfig node, NodeCounts counts) throws IOException {
    ensemble = membership.current(node);
    followed.search();
    if (watch.isPresent()) {
      watch.get().update(ensemble);
      watch.get().takeAnswer().ifPresent(counts::onAnswer);
    } else if (files.epoch() > 0 && !ensemble.standsAlone()) {
      watch =
          Optional.of(
              new EnsembleWatch(
                  ensemble, files.memberId(), clientAddresses, sightings, followed::countThreads));
    } else {
      for (Probes.Status status : followed.ask()) {
        loneZxid = Math.max(loneZxid, status.zxid());
        counts.onAnswer(status);
      }
    }
  }

  boolean knowsMembers() {
    return ensemble.isCertain();
  }

  /** Who has not been seen to run, and so cannot be seen to stop, with what to do about it. */
  Optional<String> blindSpot() {
    if (watch.isEmpty()) {
      return followed.wasSeen()
          ? Optional.empty()
          : Optional.of(
              "ZooKeeper has not been seen to run, so the cut-over will need '%s'. If it runs, name it with --zookeeper"
                  .formatted(FORCE));
    }
    List<Long> unseen = sightings.neverSeen(ensemble);
    return unseen.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "The members %s have not been seen to listen on their election ports, so they count as running. Name any that are down with --stopped"
                .formatted(unseen));
  }

  Optional<LastWrite> lastWrite() {
    return watch.map(EnsembleWatch::lastWrite);
  }

  /** For a cut-over that was asked for: why ZooKeeper may still serve, unless it cannot. */
  Optional<String> objection(EnsembleConfig node) {
    if (words().contains(FORCE)) {
      return Optional.empty();
    }
    return followed.signOfLife().or(() -> findUnstopped(membership.current(node)));
  }

  private Optional<String> findUnstopped(EnsembleConfig members) {
    Sightings.Look look = sightings.look(members);
    if (look.listening().isPresent()) {
      return look.signOfLife();
    } else if (members.members().size() <= 1) {
      return followed.wasSeenToStop()
          ? Optional.empty()
          : Optional.of("ZooKeeper was not seen to run and then to stop");
    }
    return !look.mayVote().isEmpty() && members.mayBeQuorum(look.mayVote())
        ? Optional.of(
            "the members %s were not seen to run and then to stop, and could serve without the others"
                .formatted(look.mayVote()))
        : Optional.empty();
  }

  /**
   * Throws unless a log that ends at this zxid has every acknowledged write. A zxid in the file is
   * the operator's word for the last of those, and stands in for what could not be seen from here.
   */
  void requireEveryWrite(long loggedZxid) throws IOException {
    if (loggedZxid < loneZxid) {
      throw new CommandFailure(
          "not cutting over, and the store is not served: ZooKeeper has committed the zxid 0x%x, but the log in %s ends at 0x%x"
              .formatted(loneZxid, files.logFolder(), loggedZxid));
    }
    watch.ifPresent(EnsembleWatch::catchUp);
    Optional<String> unknownCommit = lastWrite().flatMap(last -> last.doubtAbout(loggedZxid));
    for (String word : words()) {
      if (word.matches("0x[0-7]?\\p{XDigit}{1,15}")) {
        long last = Math.max(Long.decode(word), lastWrite().map(LastWrite::zxid).orElse(0L));
        Replay.requireReaches(loggedZxid, last);
        return;
      }
    }
    if (unknownCommit.isPresent()) {
      throw new CommandFailure(
          "not cutting over, and the store is not served: "
              + unknownCommit.get()
              + (knowsMembers() ? "" : ", and the ensemble's members are not known")
              + ". Start the whole ensemble again, and follow its leader as docs/migrate/from-zookeeper.md says");
    }
  }

  void requireSameNodes(NodeCounts counts) {
    if (counts.mismatch().orElse(null) instanceof String mismatch
        && !words().contains(INCOMPLETE)) {
      throw new CommandFailure(
          "not cutting over, and the store is not served: %s. Find it, or follow another member, or accept that by writing '%s' in %s"
              .formatted(mismatch, INCOMPLETE, file));
    }
  }

  @Override
  public void close() {
    watch.ifPresent(EnsembleWatch::close);
  }

  private List<String> words() {
    String text = Files.isReadable(file) ? TypedFile.read(file) : "";
    return List.of(text.toLowerCase(Locale.ROOT).split("[\\s\\h\\uFEFF:\"']+"));
  }
}
