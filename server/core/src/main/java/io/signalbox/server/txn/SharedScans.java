package io.signalbox.server.txn;

import io.signalbox.contract.ForwardingStore;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a scan only once for all who ask for it at one version, where its answer cannot change. The
 * sessions of a lost rack have their nodes under the same few parents.
 */
final class SharedScans extends ForwardingStore {
  /** Past this, all are forgotten. It holds the scans for some thousands of nodes. */
  private static final int MAX_BYTES = 4 << 20;

  /** What one takes besides its rows and its range. */
  private static final int OVERHEAD_BYTES = 400;

  private record Name(long version, Range range, int limit, int neededBytes) {}

  private final Loop loop;
  private final Map<Name, Answer> answers = new HashMap<>();
  private long bytes;

  SharedScans(Loop loop, Store store) {
    super(store);
    this.loop = loop;
  }

  @Override
  public void read(long version, List<Query> queries, Consumer<ReadResult> done) {
    Read read = new Read(version, queries.size(), done);
    List<Query> asked = new ArrayList<>();
    List<Answer> awaited = new ArrayList<>();
    for (int i = 0; i < queries.size(); i++) {
      Query query = queries.get(i);
      int maxBytes = query instanceof Query.Scan scan ? scan.maxBytes() : Query.Scan.ANY_BYTES;
      Name name = nameOf(version, query);
      Answer answer = answers.get(name);
      if (answer == null || answer.maxBytes < maxBytes) {
        answer = new Answer(name, maxBytes);
        answers.put(name, answer);
        asked.add(query);
        awaited.add(answer);
      }
      int index = i;
      answer.await(page -> read.take(index, page.within(maxBytes)), read::fail);
    }
    if (asked.isEmpty() && !queries.isEmpty()) {
      loop.execute(read::countDown);
    } else {
      store.read(version, asked, result -> take(result, awaited, read));
    }
  }

  private static Name nameOf(long version, Query query) {
    return switch (query) {
      case Query.Scan scan -> new Name(version, scan.range(), scan.limit(), scan.neededBytes());
      case Query.Get get -> new Name(version, new Range(get.key(), get.key().successor()), 0, 0);
    };
  }

  private void take(ReadResult result, List<Answer> awaited, Read read) {
    if (result instanceof ReadResult.Found found) {
      for (int i = 0; i < awaited.size(); i++) {
        Page page = found.pages().get(i);
        bytes += OVERHEAD_BYTES + awaited.get(i).name.range.sizeBytes() + page.sizeBytes();
        awaited.get(i).give(page);
      }
      read.countDown();
    } else {
      // First, since whoever hears of it may ask again at once.
      awaited.forEach(answer -> answers.remove(answer.name, answer));
      awaited.forEach(answer -> answer.waiters.forEach(it -> it.failed.accept(result)));
      read.fail(result);
    }
    if (bytes > MAX_BYTES) {
      answers.values().removeIf(answer -> answer.page != null);
      bytes = 0;
    }
  }

  private record Waiter(Consumer<Page> given, Consumer<ReadResult> failed) {}

  private static final class Answer {
    private final Name name;
    private final int maxBytes;
    private final List<Waiter> waiters = new ArrayList<>(1);
    private @Nullable Page page;

    Answer(Name name, int maxBytes) {
      this.name = name;
      this.maxBytes = maxBytes;
    }

    void await(Consumer<Page> given, Consumer<ReadResult> failed) {
      if (page == null) {
        waiters.add(new Waiter(given, failed));
      } else {
        given.accept(page);
      }
    }

    void give(Page found) {
      page = found;
      waiters.forEach(it -> it.given.accept(found));
      waiters.clear();
    }
  }

  private static final class Read {
    private final long version;
    private final Page[] pages;
    private final Consumer<ReadResult> done;

    /** Its pages, and its own call to the store. */
    private int lacking;

    private boolean hasFailed;

    Read(long version, int count, Consumer<ReadResult> done) {
      this.version = version;
      this.pages = new Page[count];
      this.done = done;
      this.lacking = count + 1;
    }

    void take(int index, Page page) {
      pages[index] = page;
      countDown();
    }

    void countDown() {
      if (--lacking == 0 && !hasFailed) {
        done.accept(new ReadResult.Found(version, Arrays.asList(pages)));
      }
    }

    void fail(ReadResult failure) {
      if (!hasFailed) {
        hasFailed = true;
        done.accept(failure);
      }
    }
  }
}
