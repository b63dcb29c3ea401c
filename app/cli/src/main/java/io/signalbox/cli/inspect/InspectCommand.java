package io.signalbox.cli.inspect;

import static io.signalbox.server.auth.PasswordCheck.OPERATOR;
import static java.util.Objects.requireNonNull;

import io.signalbox.cli.archive.OpenArchive;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Json;
import io.signalbox.server.inspect.Answers;
import io.signalbox.server.inspect.Overview;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code signalbox inspect}. It reads the store itself, as {@code backup} does, and so is bound by
 * no ACL.
 */
@Command(
    name = "inspect",
    description = "Asks all servers who holds a lock, what a session owns, or who watches a path.",
    synopsisSubcommandLabel = "QUESTION",
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:the answer is whole",
      "1:there is no answer",
      "3:some server did not answer, so its connections are left out. For 'cluster', also if a server or a store node is missing or does not serve"
    })
public final class InspectCommand {

  @Command(
      name = "cluster",
      description = "Shows what is missing, each server, its load, and the hottest paths.")
  int cluster(@Mixin Asking asking) {
    return Questions.lend(
        asking.configuration(),
        questions -> {
          Overview overview = questions.ask(it -> it.overview(OPERATOR));
          if (overview.tree().isEmpty()) {
            throw new CommandFailure("the store does not answer, and only it knows the servers");
          }
          StoreSummary store = questions.store();
          System.out.println(
              asking.json
                  ? Json.of(overview, "store", store)
                  : TextOutput.of(overview, store).stripTrailing());
          boolean isStoreOut = !store.isWhole() && store.health() != StoreSummary.Health.EXTERNAL;
          return isStoreOut || overview.serving() < overview.expected() ? Asking.INCOMPLETE : 0;
        });
  }

  @Command(name = "lock", description = "Shows who holds a lock or an election, and who waits.")
  int lock(
      @Mixin Asking asking,
      @Parameters(paramLabel = "PATH") String path,
      @ArgGroup(exclusive = false) @Nullable Past past) {
    if (past != null) {
      ArchivedLock lock =
          ArchivedLock.read(requireNonNull(past.archive), path, requireNonNull(past.at));
      System.out.println(asking.json ? Json.of(lock) : lock.text().stripTrailing());
      return 0;
    }
    return asking.print(
        it -> it.lock(OPERATOR, Questions.path(path)), TextOutput::of, Answers.Lock::unanswered);
  }

  @Command(name = "session", description = "Shows a session's client, ephemerals and watches.")
  int session(@Mixin Asking asking, @Parameters(paramLabel = "ID") String id) {
    return asking.print(
        it -> it.session(OPERATOR, id), TextOutput::of, Answers.Session::unanswered);
  }

  @Command(
      name = "sessions",
      description = "Lists the connected sessions, or those of an address, a subnet or a user.")
  int sessions(
      @Mixin Asking asking,
      @Parameters(paramLabel = "SEARCH", arity = "0..1", defaultValue = "") String search) {
    return asking.print(
        it -> it.sessions(OPERATOR, search), TextOutput::of, Answers.Sessions::unanswered);
  }

  @Command(name = "watchers", description = "Shows the sessions that watch a path.")
  int watchers(@Mixin Asking asking, @Parameters(paramLabel = "PATH") String path) {
    return asking.print(
        it -> it.watchers(OPERATOR, Questions.path(path)),
        TextOutput::of,
        Answers.Watchers::unanswered);
  }

  /** The options that put a question to an archive, and not to the cluster. */
  static final class Past {
    @Option(
        names = "--archive",
        paramLabel = "DIR",
        required = true,
        description = "Ask what 'signalbox archive' wrote who held it at T.")
    private @Nullable Path archive;

    @Option(names = "--at", paramLabel = "T", required = true, description = OpenArchive.MOMENTS)
    private @Nullable String at;
  }
}
