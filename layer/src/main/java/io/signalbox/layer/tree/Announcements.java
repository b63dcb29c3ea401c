package io.signalbox.layer.tree;

import io.signalbox.layer.data.Change;
import io.signalbox.layer.data.Effects;
import io.signalbox.layer.data.Logs;
import io.signalbox.layer.data.Snapshot;
import io.signalbox.layer.data.Watch;
import io.signalbox.wire.EventType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The changes that one transaction makes, and their way into the logs of those who follow them.
 *
 * <p>A watch fires once, so only its first change in a transaction is logged, unless a read in the
 * same transaction arms it again. However many follow it, a change writes a bounded number of keys.
 */
final class Announcements {
  private final Snapshot snapshot;
  private final Logs logs;
  private final List<Announcement> announcements = new ArrayList<>();
  private final Set<Watch> spent = new HashSet<>();
  private final Map<Watch, List<Long>> newFollowers = new HashMap<>();
  private final int crowd;
  private int kept;

  private record Announcement(Change change, Watch watch) {}

  Announcements(Snapshot snapshot, int crowd) {
    this.crowd = crowd;
    this.snapshot = snapshot;
    this.logs = snapshot.tables().logs();
  }

  void want(EventType type, String path) {
    Watch.firedBy(type, path).forEach(watch -> snapshot.want(logs.followers(watch, crowd + 1)));
  }

  int size() {
    return announcements.size();
  }

  void add(Change change) {
    for (Watch watch : change.watches()) {
      if (spent.add(watch)) {
        announcements.add(new Announcement(change, watch));
      }
    }
  }

  void arm(Watch watch) {
    spent.remove(watch);
  }

  void addFollower(Watch watch, long session) {
    newFollowers.computeIfAbsent(watch, _ -> new ArrayList<>()).add(session);
  }

  /** Puts what has been added so far beyond the reach of {@link #rollBack}. */
  void keep() {
    kept = announcements.size();
  }

  void rollBack() {
    while (announcements.size() > kept) {
      spent.remove(announcements.removeLast().watch());
    }
  }

  /**
   * With {@code shareAll} the transaction depends on nobody's follows, so they cannot starve it.
   * Otherwise {@code heard} gets the path of each change that somebody follows.
   */
  void deliver(boolean shareAll, Consumer<String> heard, Effects into) {
    Set<Long> told = new LinkedHashSet<>();
    boolean shared = false;
    for (Announcement announcement : announcements) {
      Watch watch = announcement.watch();
      List<Long> followers = new ArrayList<>(snapshot.get(logs.followers(watch, crowd + 1)));
      followers.addAll(newFollowers.getOrDefault(watch, List.of()));
      if (!shareAll && !followers.isEmpty()) {
        heard.accept(announcement.change().path());
      }
      if (shareAll || followers.size() > crowd) {
        logs.appendShared(watch, announcement.change(), into);
        shared = true;
      } else {
        logs.dependOnFollowers(watch, into);
        followers.forEach(session -> logs.append(session, announcement.change(), into));
        told.addAll(followers);
      }
    }
    told.forEach(session -> logs.ring(session, into));
    if (shared) {
      logs.ringShared(into);
    }
  }
}
