package io.signalbox.server;

import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.wireclient.Op;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateListRepeatTest extends MovingWatcher {
  @Test
  void aFailedReadAheadOfTheListDoesNotMakeItRepeatItsEvent() {
    beginLike(Library.NODE);
    watcher.must(get("/a", true));
    watcher.stopReading();
    var list = watcher.setWatches(List.of("/a"), NONE, NONE);
    writer.must(Client.delete("/a"));
    loseTheConnection(false);
    watcher.connect(2);

    watcher.call(get("/b", false));
    watcher.call(get("/a", true));
    watcher.must(list, get("/b", false));

    assertThat(watcher.events()).containsExactly("DELETED /a");
  }

  @Test
  void norIfItsWatchHadBeenSetAgainAndNotPresumed() {
    beginLike(Library.NODE);
    watcher.must(Client.list("/a", true));
    watcher.cut();
    watcher.connect(2);
    Op list = watcher.setWatches(NONE, NONE, List.of("/a"));
    watcher.must(Client.list("/a", true));
    writer.must(Client.delete("/a"));

    watcher.call(exists("/a", true));
    watcher.call(Client.list("/a", true));
    watcher.must(list, get("/b", false));
    writer.make("/a");
    watcher.must(get("/b", false));

    assertThat(watcher.events()).containsExactly("DELETED /a", "CREATED /a");
  }

  /** Node.js also sends the list that it had queued for a connection that was never granted. */
  @Test
  void norIfAnEarlierListHasBroughtThatEvent() {
    Op list = missADeletion(Library.NODE);
    watcher.must(list);

    watcher.call(Client.list("/a", true));
    watcher.must(list, get("/b", false));

    assertThat(watcher.events()).containsExactly("DELETED /a");
  }

  /** Two rounds of garbage collection drop a spent watch's subscription. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAListThatOutlastsTheSubscription(boolean awaitsCreation) {
    Op list = missADeletion(Library.NODE);
    watcher.pinging = false;
    watcher.call(exists("/a", awaitsCreation));
    askFor(60);
    assertThat(watcher.events()).containsExactly("DELETED /a");

    watcher.must(list, get("/b", false));

    assertThat(watcher.events()).containsExactly("DELETED /a");
  }

  @Test
  void norOneThatNamesAWatchWhichWasSetAgainAndFiredThatLongAgo() {
    beginLike(Library.NODE);
    watcher.pinging = false;
    watcher.must(get("/a", true));
    watcher.cut();
    watcher.connect(2);
    Op list = watcher.setWatches(List.of("/a"), NONE, NONE);
    watcher.must(get("/a", true), Client.set("/a", "v"));
    askFor(60);

    watcher.must(list, get("/b", false));

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  @Test
  void aPersistentWatchThatWasRemovedAheadOfSuchAListStaysRemoved() {
    beginLike(Library.GO);
    watcher.pinging = false;
    watcher.must(Client.addWatch("/a", false));
    watcher.cut();
    watcher.connect(2);
    Op list = watcher.setPersistentWatches(List.of("/a"), NONE);
    watcher.must(Client.set("/b", "v"), Client.removeWatches("/a"));
    askFor(60);

    watcher.must(list, Client.set("/a", "v"));

    assertThat(watcher.events()).isEmpty();
  }

  /** The missing node shows that deletion too, but not when it was. */
  @Test
  void aLateListTellsOfADeletionOnceThoughARequestAwaitsTheNodesReturn() {
    Op list = missADeletion(Library.GO);
    rig.runFor(ofSeconds(8));
    watcher.call(exists("/a", true));
    writer.must(Client.set("/b", "v"));

    watcher.must(list, get("/b", false));

    assertThat(watcher.events()).containsExactly("DELETED /a");
  }

  private Op missADeletion(Library library) {
    beginLike(library);
    watcher.must(Client.list("/a", true));
    watcher.cut();
    writer.must(Client.delete("/a"));
    watcher.connect(2);
    return watcher.setWatches(NONE, NONE, List.of("/a"));
  }

  private void askFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      watcher.send(get("/b", false));
      rig.runFor(ofSeconds(1));
    }
  }
}
