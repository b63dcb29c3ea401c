package io.signalbox.layer.tree;

import io.signalbox.layer.data.Change;
import io.signalbox.layer.data.Effects;
import io.signalbox.layer.data.Feeds;
import io.signalbox.layer.data.Logs;
import io.signalbox.layer.data.Logs.Follower;
import io.signalbox.layer.data.Snapshot;
import io.signalbox.layer.data.Watch;
import io.signalbox.wire.EventType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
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
  private final Map<Watch, List<Follower>> newFollowers = new HashMap<>();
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

  void addFollower(Watch watch, Follower follower) {
    newFollowers.computeIfAbsent(watch, _ -> new ArrayList<>()).add(follower);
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
    Feeds feeds = snapshot.tables().feeds();
    BitSet told = new BitSet(0);
    for (Announcement announcement : announcements) {
      Watch watch = announcement.watch();
      Change change = announcement.change();
      List<Follower> followers = new ArrayList<>(snapshot.get(logs.followers(watch, crowd + 1)));
      followers.addAll(newFollowers.getOrDefault(watch, List.of()));
      if (!shareAll && !followers.isEmpty()) {
        heard.accept(change.path());
      }
      if (shareAll || followers.size() > crowd) {
        logs.appendToHistory(watch, change, into);
        feeds.append(Feeds.SHARED, watch, change, into);
        told.set(Feeds.SHARED);
      } else {
        logs.dependOnFollowers(watch, into);
        for (Follower follower : followers) {
          logs.append(follower.session(), change, into);
          feeds.append(follower.feed(), watch, change, into);
          told.set(follower.feed());
        }
      }
    }
    for (int feed = told.nextSetBit(0); feed >= 0; feed = told.nextSetBit(feed + 1)) {
      feeds.ring(feed, into);
    }
  }
}
