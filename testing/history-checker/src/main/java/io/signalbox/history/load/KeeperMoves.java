package io.signalbox.history.load;

import io.signalbox.history.Request;
import io.signalbox.history.Step;
import io.signalbox.protocol.OpCode;
import io.signalbox.wireclient.Extensions;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** ClickHouse Keeper's requests and pages of children, on the nodes that all clients fight over. */
record KeeperMoves(Caller caller, Moves moves, Paths paths, RandomGenerator random) {
  private static final int NO_LIMIT = 1000;
  private static final int MAX_READS = 4;
  private static final int MAX_PIPELINE = 4;

  void makeOne(boolean hasKeepersMultiRead) {
    switch (random.nextInt(6)) {
      case 0 -> pipeline();
      case 1 -> moves.sendMulti(caller, List.of(anyWrite()));
      case 2 -> sendGuarded(Step.checkNotExists(paths.flicker()));
      case 3 -> checkStat();
      case 4 -> caller.send(random.nextInt(4) == 0 ? page() : anyListing(random.nextInt(4) == 0));
      default -> {
        if (hasKeepersMultiRead) {
          multiRead();
        } else {
          // The others are not told which error it was.
          moveJob();
        }
      }
    }
  }

  /** A server overlaps two writes, and batches more. */
  private void pipeline() {
    for (int count = random.nextInt(MAX_PIPELINE); count >= 0; count--) {
      caller.send(anyWrite());
    }
  }

  /** The create may need the room that the delete frees, and does not wait for it. */
  private void moveJob() {
    int from = random.nextInt(2);
    String old = paths.job(from);
    String next = paths.job(1 - from);
    caller.send(random.nextBoolean() ? Step.delete(old, Step.ANY_VERSION) : Step.tryRemove(old));
    caller.send(
        random.nextBoolean()
            ? Step.create(next, moves.tag(), Step.PERSISTENT)
            : Step.createIfNotExists(next, moves.tag()));
  }

  private Step anyWrite() {
    String leaf = random.nextBoolean() ? paths.cool() : paths.flicker();
    return switch (random.nextInt(6)) {
      case 0 -> Step.createIfNotExists(leaf, moves.tag());
      case 1 -> Step.createIfNotExists(paths.nest(), moves.tag());
      case 2 -> Step.createIfNotExists(paths.nest() + "/egg", moves.tag());
      case 3 -> Step.tryRemove(leaf);
      default ->
          Step.withNumber(
              OpCode.REMOVE_RECURSIVE, paths.nest(), random.nextInt(4) == 0 ? 1 : NO_LIMIT, false);
    };
  }

  private void checkStat() {
    String path = paths.anyNode();
    caller.send(
        Step.read(OpCode.EXISTS, path, false),
        reply -> {
          if (reply.isOk()) {
            sendGuarded(Step.checkStat(path, reply.first().stat()));
          }
        });
  }

  private void sendGuarded(Step check) {
    if (random.nextInt(3) == 0) {
      caller.send(check);
    } else {
      moves.sendMulti(caller, List.of(check, Step.setData(paths.hot(), moves.tag(), -1)));
    }
  }

  private Step page() {
    int limit = random.nextBoolean() ? 1 + random.nextInt(4) : NO_LIMIT;
    return Step.withNumber(
        OpCode.GET_CHILDREN_PAGINATED, paths.anyParent(), limit, random.nextInt(4) == 0);
  }

  private Step anyListing(boolean watch) {
    return switch (random.nextInt(4)) {
      case 0 ->
          Step.withNumber(
              OpCode.FILTERED_LIST, paths.anyMembers(), Extensions.EPHEMERAL_ONLY, watch);
      case 1 ->
          Step.withNumber(OpCode.FILTERED_LIST, paths.nest(), Extensions.PERSISTENT_ONLY, watch);
      case 2 ->
          Step.withNumber(
              OpCode.LIST_WITH_STATS_AND_DATA, paths.anyParent(), Extensions.ALL, watch);
      default -> Step.withNumber(OpCode.LIST_RECURSIVE, paths.root() + "/nests", NO_LIMIT, false);
    };
  }

  private void multiRead() {
    int count = 1 + random.nextInt(MAX_READS);
    int watcher = random.nextInt(2 * count);
    List<Step> steps = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      steps.add(random.nextBoolean() ? anyListing(i == watcher) : moves.anyRead(i == watcher));
    }
    caller.send(Request.multiRead(steps), _ -> {});
  }
}
