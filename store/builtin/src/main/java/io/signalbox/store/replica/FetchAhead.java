package io.signalbox.store.replica;

import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.Section;
import io.signalbox.store.protocol.SectionId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps several questions for later sections under way, while a node that is far behind gets the
 * first ones. It only brings sections sooner: the {@link SectionFetcher} still asks for the first
 * that is lacking, so nothing follows from a silence or a denial here.
 */
final class FetchAhead {
  /** Answers this large and this quick show that much is lacking, and that the link has room. */
  private static final int LARGE_ANSWER_BYTES = 1 << 20;

  private static final int QUICK_TICKS = 2;
  private static final int PATIENCE_TICKS = 40;

  /** It asks for a little less than a peer sends at once. */
  private static final int ANSWER_BYTES = 7 << 19;

  private static final int MAX_QUESTIONS = 6;

  private final NodeContext context;
  private final Map<Long, Question> questions = new HashMap<>();

  /** What is in those, and in the fetcher's own question. */
  private final Set<SectionId> asked = new HashSet<>();

  private List<SectionId> fetchersIds = List.of();

  /** It grows by one with each large and quick answer, and halves with a slow one. */
  private int mostQuestions;

  private int idsInAQuestion;
  private long ticks;
  private long restsThroughTicks = -1;

  private record Question(List<SectionId> ids, long ticks) {}

  FetchAhead(NodeContext context) {
    this.context = context;
  }

  void tick() {
    ticks++;
    if (questions.values().stream().anyMatch(it -> ticks - it.ticks > PATIENCE_TICKS)) {
      rest();
    }
  }

  /** Chooses the fetcher's next question, which has the first of these in any case. */
  List<SectionId> chooseFetchersIds(Stream<SectionId> lacking, SectionId first, int most) {
    fetchersIds.forEach(asked::remove);
    List<SectionId> ids =
        lacking
            .filter(it -> it.equals(first) || !asked.contains(it))
            .limit(mostQuestions == 0 ? most : Math.min(most, idsInAQuestion))
            .toList();
    fetchersIds = ids.stream().filter(asked::add).toList();
    return ids;
  }

  void onFetchersAnswer(List<Section> found, long tookTicks) {
    adjust(found, tookTicks);
  }

  void onAnswer(long answered, List<Section> found) {
    if (questions.remove(answered) instanceof Question question) {
      question.ids.forEach(asked::remove);
      if (found.isEmpty()) {
        rest();
      } else {
        adjust(found, ticks - question.ticks);
      }
    }
  }

  boolean isDue() {
    int affordable = (int) (context.tuning().cacheBytes() / 2 / ANSWER_BYTES);
    return questions.size() < Math.min(mostQuestions, Math.max(1, affordable));
  }

  /**
   * Tells whether there were enough to ask for.
   *
   * @param lacking in the order of the log
   */
  boolean ask(int peer, Stream<SectionId> lacking) {
    List<SectionId> ids = lacking.filter(it -> !asked.contains(it)).limit(idsInAQuestion).toList();
    if (ids.size() < idsInAQuestion) {
      return false;
    }
    long question = context.random().nextLong();
    questions.put(question, new Question(ids, ticks));
    asked.addAll(ids);
    context.sender().send(peer, new Message.AskSections(question, ids));
    return true;
  }

  private void adjust(List<Section> found, long tookTicks) {
    long bytes = found.stream().mapToLong(Section::sizeBytes).sum();
    if (tookTicks > QUICK_TICKS) {
      mostQuestions /= 2;
    } else if (bytes >= LARGE_ANSWER_BYTES && ticks > restsThroughTicks) {
      mostQuestions = Math.min(MAX_QUESTIONS, mostQuestions + 1);
      idsInAQuestion =
          Math.clamp((long) found.size() * ANSWER_BYTES / bytes, 1, SectionFetcher.MAX_IDS);
    }
  }

  /** A peer that has nothing, or says nothing, is left alone for a while. */
  private void rest() {
    questions.values().forEach(it -> it.ids.forEach(asked::remove));
    questions.clear();
    mostQuestions = 0;
    restsThroughTicks = ticks + PATIENCE_TICKS;
  }
}
