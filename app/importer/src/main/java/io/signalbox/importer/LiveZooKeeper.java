package io.signalbox.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Table;
import io.signalbox.cli.tree.ZooKeeperTree;
import io.signalbox.data.item.Item;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Lifespan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * Reads a live ZooKeeper for {@code signalbox tree diff}. The client's usual system properties turn
 * on TLS and SASL. A directory comes whole, since ZooKeeper has no pages.
 */
public final class LiveZooKeeper implements ZooKeeperTree {
  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration FIRST_ANSWER = Duration.ofSeconds(10);

  /** A read is sent again after so many lost connections, which outlasts an election. */
  private static final int MAX_RETRIES = 10;

  private @Nullable ZooKeeper client;
  private String servers = "";

  @Override
  public void connect(String itsServers, @Nullable String digest) {
    ZooKeeperLibrary.configure();
    servers = itsServers;
    CompletableFuture<Code> synced = new CompletableFuture<>();
    try {
      client = new ZooKeeper(servers, (int) SESSION_TIMEOUT.toMillis(), _ -> {});
      if (digest != null) {
        client.addAuthInfo("digest", digest.getBytes(UTF_8));
      }
      sync(synced);
      Code code =
          synced
              .completeOnTimeout(Code.CONNECTIONLOSS, FIRST_ANSWER.toSeconds(), TimeUnit.SECONDS)
              .join();
      if (code != Code.OK) {
        throw new CommandFailure("cannot use ZooKeeper at %s: %s".formatted(servers, code));
      }
    } catch (IOException | IllegalArgumentException failure) {
      throw new CommandFailure(
          "cannot use ZooKeeper at %s: %s".formatted(servers, failure.getMessage()));
    }
  }

  /** A follower may be behind. */
  private void sync(CompletableFuture<Code> synced) {
    requireNonNull(client)
        .sync(
            Paths.ROOT,
            (code, _, _) -> {
              if (Code.get(code) == Code.CONNECTIONLOSS && !synced.isDone()) {
                sync(synced);
              } else {
                synced.complete(Code.get(code));
              }
            },
            null);
  }

  @Override
  public CompletableFuture<List<Answer>> ask(List<Question> questions) {
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    for (Question question : questions) {
      answers.add(new CompletableFuture<>());
      send(question, answers.getLast(), 0);
    }
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers.stream().map(CompletableFuture::join).toList());
  }

  @Override
  public <T> T await(CompletableFuture<T> asked) {
    try {
      return asked.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }

  @Override
  public void close() {
    try {
      requireNonNull(client).close();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void send(Question question, CompletableFuture<Answer> answer, int retries) {
    ZooKeeper zooKeeper = requireNonNull(client);
    BiConsumer<Code, String> failed =
        (code, path) -> {
          if (code == Code.NONODE) {
            answer.complete(new Missing());
          } else if (code == Code.CONNECTIONLOSS && retries < MAX_RETRIES) {
            send(question, answer, retries + 1);
          } else {
            answer.completeExceptionally(failure(code, path));
          }
        };
    switch (question) {
      case ChildrenOf(String path, _) ->
          zooKeeper.getChildren(
              path,
              false,
              (code, _, _, names) -> {
                if (Code.get(code) == Code.OK) {
                  answer.complete(new Names(names.stream().sorted().toList(), false, 0));
                } else {
                  failed.accept(Code.get(code), path);
                }
              },
              null);
      case NodeAt(String path, _) -> {
        // Its answers come in order, on one thread.
        record AclAnswer(Code code, List<ACL> entries) {}
        AtomicReference<AclAnswer> acl = new AtomicReference<>();
        zooKeeper.getACL(
            path,
            null,
            (code, _, _, entries, _) -> acl.set(new AclAnswer(Code.get(code), entries)),
            null);
        zooKeeper.getData(
            path,
            false,
            (code, _, _, data, stat) -> {
              AclAnswer it = requireNonNull(acl.get());
              Code first = it.code != Code.OK ? it.code : Code.get(code);
              if (first != Code.OK) {
                failed.accept(first, path);
              } else if (it.entries.stream().anyMatch(LiveZooKeeper::isMasked)) {
                failed.accept(Code.NOAUTH, path);
              } else {
                answer.complete(found(path, data, it.entries, stat));
              }
            },
            null);
      }
    }
  }

  /** Only a node's administrators are shown its digests. */
  private static boolean isMasked(ACL entry) {
    return entry.getId().getScheme().equals("digest") && entry.getId().getId().endsWith(":x");
  }

  private CommandFailure failure(Code code, String path) {
    return new CommandFailure(
        "cannot read %s from ZooKeeper at %s: %s"
            .formatted(
                Table.cell(path),
                servers,
                code == Code.NOAUTH
                    ? "its ACL hides its data or its digests. Log in as its administrator or the super user, with --digest-file"
                    : code));
  }

  private static Found found(String path, byte @Nullable [] data, List<ACL> acl, Stat stat) {
    return new Found(
        new Item.Node(
            path,
            data,
            acl,
            stat.getEphemeralOwner(),
            Lifespan.UNLIMITED,
            stat.getCzxid(),
            stat.getMzxid(),
            stat.getPzxid(),
            stat.getCtime(),
            stat.getMtime(),
            stat.getVersion(),
            stat.getAversion(),
            Math.floorDiv((long) stat.getCversion() + stat.getNumChildren(), 2),
            stat.getNumChildren()),
        stat.getDataLength());
  }
}
