package io.signalbox.cli.roll;

import static java.util.Objects.requireNonNull;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Json;
import io.signalbox.cli.common.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How far a roll has come, in a file that lets it carry on after an interruption.
 *
 * @param job tells the cluster and the command. Another command begins anew.
 * @param left the nodes that are yet to be restarted. A server that was stopped is known only here.
 * @param restarted the last of these may not be back yet
 */
record RollNotes(String job, String begun, List<Node> left, List<Node> restarted) {
  RollNotes {
    requireNonNull(job);
    left = List.copyOf(left);
    restarted = List.copyOf(restarted);
  }

  static RollNotes begin(String job, List<Node> nodes) {
    return new RollNotes(
        job, Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(), nodes, List.of());
  }

  static Optional<RollNotes> read(Path file) {
    try {
      return Optional.ofNullable(Json.parse(Files.readString(file), RollNotes.class));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException failure) {
      throw new CommandFailure("cannot read " + file, failure);
    } catch (RuntimeException malformed) {
      // Besides its own exception, Gson passes on whatever a record's constructor throws.
      throw new CommandFailure(file + " is not the notes of a roll: delete it, or name another");
    }
  }

  /** The node that was being restarted, and the last one that was. */
  Stream<Node> mayHaveStopped() {
    return Stream.concat(restarted.reversed().stream().limit(1), left.stream().limit(1));
  }

  /** The same, with the node as the one that is being restarted. */
  RollNotes withNext(Node node) {
    return new RollNotes(
        job, begun, Stream.concat(Stream.of(node), left.stream()).distinct().toList(), restarted);
  }

  RollNotes withRestarted(Node node) {
    return new RollNotes(
        job,
        begun,
        left.stream().filter(it -> !it.equals(node)).toList(),
        Stream.concat(restarted.stream(), Stream.of(node)).distinct().toList());
  }

  /** The same, with only these nodes left, unless they have been restarted. */
  RollNotes withLeft(Stream<Node> nodes) {
    return new RollNotes(
        job, begun, nodes.distinct().filter(it -> !restarted.contains(it)).toList(), restarted);
  }

  RollNotes writtenTo(Path file) {
    try {
      PrivateFiles.write(file.toAbsolutePath(), Json.of(this) + "\n");
      return this;
    } catch (IOException failure) {
      throw new CommandFailure("cannot write " + file, failure);
    }
  }
}
