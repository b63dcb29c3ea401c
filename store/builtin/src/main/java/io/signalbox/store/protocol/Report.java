package io.signalbox.store.protocol;

import io.signalbox.runtime.Release;
import io.signalbox.store.layout.Member;
import java.util.List;

/**
 * What a node tells all the others about itself, many times a second.
 *
 * @param clusterId zero while it has none
 * @param self as it is configured, which may differ from what the layout says
 * @param founding a hash of the settings that all must share to found a store
 * @param joining the id of the store that it asks to be admitted to, or zero
 * @param obstacle what keeps the whole node from taking part, or else empty
 * @param hears the members whose reports reach it, but for those that a link of its own fails to
 *     reach
 * @param roundTripMicros to the nearest other voter, at the slower moments of the last two seconds,
 *     or zero if it does not know yet
 */
@Tag(30)
public record Report(
    long clusterId,
    Member self,
    Release release,
    int founding,
    long joining,
    long layoutEpoch,
    String obstacle,
    List<Integer> hears,
    long roundTripMicros,
    Order order,
    Data data)
    implements Message.Gossip {

  /** The obstacle of a node that has been asked to stop. */
  public static final String STOPPING = "stopping";

  /** Those of a voter that its peers can use and clients cannot. Only operators are told them. */
  public static final String OUT_OF_REACH = "no server reaches it";

  public static final String PARTLY_OUT_OF_REACH = "some servers do not reach it";

  /** A disk whose sync takes longer than this hangs, and its node counts as dead. */
  public static final long HUNG_MICROS = 2_000_000;

  public Report withObstacle(String other) {
    return new Report(
        clusterId,
        self,
        release,
        founding,
        joining,
        layoutEpoch,
        other,
        hears,
        roundTripMicros,
        order,
        data);
  }

  /**
   * Its copy of the order log.
   *
   * @param obstacle why it could not vote, or else empty
   * @param syncMicros how long its syncs have lately taken
   * @param baseRound the round through which it has been trimmed
   * @param isFull whether it leads, and appends nothing until the replicas have newer checkpoints
   */
  public record Order(
      int term,
      boolean leading,
      String obstacle,
      long lastRound,
      Position committed,
      long syncMicros,
      long logBytes,
      long baseRound,
      boolean isFull) {
    public static final Order NONE =
        new Order(0, false, "starting", 0, Position.START, 0, 0, 0, false);

    public boolean isJoined() {
      return obstacle.isEmpty();
    }

    public boolean hangs() {
      return syncMicros > HUNG_MICROS;
    }

    /** Whether it can acknowledge an entry. */
    public boolean votes() {
      return isJoined() && !hangs();
    }

    public Order withSyncsOfAtLeast(long micros) {
      return equals(NONE)
          ? this
          : new Order(
              term,
              leading,
              obstacle,
              lastRound,
              committed,
              Math.max(syncMicros, micros),
              logBytes,
              baseRound,
              isFull);
    }
  }

  /**
   * Its partitions.
   *
   * @param obstacle why it cannot serve all of which it is a replica, or else empty
   * @param durableRound it could come back to this round from its own disk
   * @param usedBytes an estimate of what its data takes
   * @param loadedRounds by partition, the round at which it was loaded, or {@link #ABSENT}
   * @param fileRounds by partition, the round of its checkpoint, or zero
   */
  public record Data(
      String obstacle,
      long appliedRound,
      long durableRound,
      long syncMicros,
      long logBytes,
      long usedBytes,
      boolean memoryIsFull,
      boolean diskIsFull,
      List<Long> loadedRounds,
      List<Long> fileRounds) {
    public static final long ABSENT = -1;

    /** The obstacle of a node that logs no sections for now, since they would fill its disk. */
    public static final String OUT_OF_ROOM = "waiting for room on its disk";

    /** That of a node which has yet to catch up since it started, and waits for nothing. */
    public static final String REPLAYING = "replaying its log";

    public static final String LACKS_WRITES = "waiting for writes that no peer in reach has";

    public static final Data NONE =
        new Data("loading its checkpoint", 0, 0, 0, 0, 0, false, false, List.of(), List.of());

    public boolean hangs() {
      return syncMicros > HUNG_MICROS;
    }

    public boolean cannotLog() {
      return hangs() || obstacle.equals(OUT_OF_ROOM);
    }

    public Data withSyncsOfAtLeast(long micros) {
      return equals(NONE)
          ? this
          : new Data(
              obstacle,
              appliedRound,
              durableRound,
              Math.max(syncMicros, micros),
              logBytes,
              usedBytes,
              memoryIsFull,
              diskIsFull,
              loadedRounds,
              fileRounds);
    }

    public Data withNothingDurable() {
      return new Data(
          obstacle,
          appliedRound,
          0,
          syncMicros,
          logBytes,
          usedBytes,
          memoryIsFull,
          diskIsFull,
          loadedRounds,
          fileRounds);
    }

    /** The round that the partition is at in memory, or {@link #ABSENT}. */
    public long roundOf(int partition) {
      return partition >= loadedRounds.size() || loadedRounds.get(partition) == ABSENT
          ? ABSENT
          : Math.max(appliedRound, loadedRounds.get(partition));
    }

    /** Whether it has looked at its disk, and found none. */
    public boolean hasNoCheckpoint() {
      return !fileRounds.isEmpty() && fileRounds.stream().allMatch(round -> round == 0);
    }

    public long fileRound(int partition) {
      return partition < fileRounds.size() ? fileRounds.get(partition) : 0;
    }
  }
}
