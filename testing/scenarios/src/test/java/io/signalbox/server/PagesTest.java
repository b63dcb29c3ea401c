package io.signalbox.server;

import static io.signalbox.protocol.ErrorCode.BAD_ARGUMENTS;
import static io.signalbox.protocol.ErrorCode.NO_AUTH;
import static io.signalbox.protocol.ErrorCode.NO_NODE;
import static io.signalbox.protocol.ErrorCode.OK;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.times;
import static io.signalbox.wireclient.Extensions.page;
import static io.signalbox.wireclient.Extensions.pageAfter;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.wireclient.Extensions.Page;
import io.signalbox.wireclient.Op;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A directory of any size can be listed a page at a time. */
class PagesTest {
  private final Rig rig = new Rig(2);
  private final Client client = rig.connect(0);
  private final Client other = rig.connect(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 100, 101, Integer.MAX_VALUE})
  void thePagesHaveEachChildOnceInOrderAndNoneIsEmpty(int limit) {
    client.makeDirectory("/d", 100);

    List<Page> pages = pagesOf("/d", limit);

    assertThat(pages).hasSize(Math.ceilDiv(100, limit));
    assertThat(namesIn(pages)).isEqualTo(client.call(list("/d", false)).children());
    assertThat(pages).allMatch(it -> it.stat().getNumChildren() == 100);
    assertThat(pages.stream().map(Page::offset).filter(it -> it != 0)).containsExactly(-1);
  }

  @Test
  void builtInChildrenTakeTheirPlaces() {
    client.make("/a", "/zz");

    assertThat(namesIn(pagesOf("/", 1))).containsExactly("a", "zookeeper", "zz");
    assertThat(namesIn(pagesOf("/keeper", 1))).containsExactly("api_version", "feature_flags");
    assertThat(namesIn(pagesOf("/a", 1))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 8000})
  void aPageFitsAStockClientsBuffer(int nameBytes) {
    int count = 2_500_000 / nameBytes;
    client.make("/d");
    client.must(times(count, i -> create("/d/" + i + "x".repeat(nameBytes), PERSISTENT)));

    List<Page> pages = pagesOf("/d", Integer.MAX_VALUE);

    assertThat(pages).hasSize(3);
    assertThat(namesIn(pages)).hasSize(count).doesNotHaveDuplicates();
    assertThat(client.frames).allMatch(it -> it.body().remaining() + 16 <= 0xfffff);
  }

  @Test
  void aPageReadsNoMoreOfAHugeDirectoryThanOfASmallOne() {
    client.makeDirectory("/a", 300);
    client.makeDirectory("/b", 30_000);

    assertThat(bytesOfSecondPage("/b")).isLessThan(2 * bytesOfSecondPage("/a"));
  }

  /** The least of several, since servers also scan in the background. */
  private long bytesOfSecondPage(String path) {
    return IntStream.range(0, 10).mapToLong(_ -> bytesOfOneSecondPage(path)).min().orElseThrow();
  }

  private long bytesOfOneSecondPage(String path) {
    long cursor = read(client, page(path, 100, 0, false)).cursor();
    long before = rig.store.scannedBytes();
    assertThat(read(client, page(path, 100, cursor, false)).names()).startsWith("00100");
    return rig.store.scannedBytes() - before;
  }

  @Test
  void aClientMayDeleteWhatItHasListed() {
    client.makeDirectory("/d", 4);
    Page first = read(client, page("/d", 2, 0, false));
    client.must(delete("/d/00000"), delete("/d/00001"));

    assertThat(read(client, page("/d", 2, first.cursor(), false)).names())
        .containsExactly("00002", "00003");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCursorOutlastsAnyNumberOfOtherPages(boolean areItsOwn) {
    Rig lone = new Rig(1);
    Client lister = lone.connect(0);
    lister.makeDirectory("/d", 4);
    String wide = "/" + "w".repeat(1000);
    lister.makeDirectory(wide, 1500);
    long cursor = read(lister, page("/d", 2, 0, false)).cursor();
    lister.must(delete("/d/00000"), delete("/d/00001"));

    // So many that one shares its loop.
    for (int i = 0; i < (areItsOwn ? 1 : 4); i++) {
      Client pager = areItsOwn ? lister : lone.connect(0);
      for (long next = 0; next != -1; ) {
        next = read(pager, page(wide, 1, next, false)).cursor();
      }
    }

    assertThat(read(lister, page("/d", 2, cursor, false)).names())
        .containsExactly("00002", "00003");
  }

  @Test
  void anotherServerFindsTheCursorsChildOrSaysThatItCannot() {
    client.makeDirectory("/d", 4);
    long cursor = read(client, page("/d", 2, 0, false)).cursor();

    assertThat(read(other, page("/d", 2, cursor, false)).names()).containsExactly("00002", "00003");
    client.must(delete("/d/00001"));
    assertThat(other.call(page("/d", 2, cursor, false)).error()).isEqualTo(BAD_ARGUMENTS);
    assertThat(read(other, pageAfter("/d", 2, "00001")).names()).containsExactly("00002", "00003");
  }

  @Test
  void aChildThatComesBehindTheCursorFiresTheWatch() {
    client.makeDirectory("/d", 4);
    long cursor = read(client, page("/d", 2, 0, true)).cursor();
    other.make("/d/0");
    client.must(page("/d", 2, cursor, true));

    assertThat(client.events()).containsExactly("CHILDREN_CHANGED /d");
  }

  @Test
  void whatCannotBeListedIsRefused() {
    client.makeDirectory("/d", 4);
    client.makeDirectory("/closed", 4);
    long foreign = read(client, page("/closed", 2, 0, false)).cursor();
    client.must(Client.restrict("/closed", 30));

    assertThat(
            client.outcomes(
                page("/absent", 1, 0, false),
                page("no path", 1, 0, false),
                page("/" + "x".repeat(20_000), 1, 0, false),
                page("/closed", 1, 0, false),
                page("/d", 0, 0, false),
                page("/d", 1, client.lastZxid, false),
                page("/d", 1, foreign, false),
                pageAfter("/d", 1, "x".repeat(20_000))))
        .containsExactly(
            NO_NODE,
            NO_NODE,
            BAD_ARGUMENTS,
            NO_AUTH,
            BAD_ARGUMENTS,
            BAD_ARGUMENTS,
            BAD_ARGUMENTS,
            BAD_ARGUMENTS);
  }

  private List<Page> pagesOf(String path, int limit) {
    List<Page> pages = new ArrayList<>(List.of(read(client, page(path, limit, 0, false))));
    while (pages.getLast().cursor() != -1) {
      pages.add(read(client, page(path, limit, pages.getLast().cursor(), false)));
    }
    return pages;
  }

  private static List<String> namesIn(List<Page> pages) {
    return pages.stream().flatMap(it -> it.names().stream()).toList();
  }

  private static Page read(Client reader, Op op) {
    Client.Frame reply = reader.call(op);
    assertThat(reply.error()).isEqualTo(OK);
    return Page.read(reply.body().duplicate());
  }
}
