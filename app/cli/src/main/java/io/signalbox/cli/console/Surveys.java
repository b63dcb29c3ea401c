package io.signalbox.cli.console;

import io.signalbox.cli.inspect.Questions;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.inspect.SizeSurvey;
import io.signalbox.server.inspect.Sizes;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The sizes that viewers are waiting for. A survey goes on only while somebody keeps asking. Any
 * thread may call.
 */
final class Surveys {
  private static final int MAX_AT_ONCE = 2;
  private static final int MAX_CHILDREN = 100;
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  /** Longer than a page takes from one question to the next. */
  private static final Duration MAX_UNASKED = Duration.ofSeconds(6);

  private record Question(Credentials viewer, String path) {}

  private record Running(SizeSurvey survey, long timesAsked) {}

  private final Map<Question, Running> running = new HashMap<>();

  /** If the answer is not complete, the same question gets more of it. */
  Sizes ask(Questions questions, Credentials viewer, String path) {
    Question question = new Question(viewer, path);
    Running asked = join(questions, question);
    CompletableFuture.delayedExecutor(MAX_UNASKED.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> end(question, asked));
    boolean isOver = true;
    try {
      Sizes sizes = questions.ask(_ -> asked.survey.within(MAX_WAIT));
      isOver = sizes.isComplete();
      return sizes;
    } finally {
      if (isOver) {
        end(question, asked);
      }
    }
  }

  private synchronized Running join(Questions questions, Question question) {
    Running known = running.get(question);
    if (known == null && running.size() >= MAX_AT_ONCE) {
      throw new Refusal(
          Refusal.TOO_MANY, "this server is adding up other subtrees, so this one must wait");
    }
    Running asked =
        known == null
            ? new Running(
                questions.ask(it -> it.survey(question.viewer, question.path, MAX_CHILDREN)), 1)
            : new Running(known.survey, known.timesAsked + 1);
    running.put(question, asked);
    return asked;
  }

  /** Does nothing if it has been asked for again. */
  private synchronized void end(Question question, Running asked) {
    if (running.remove(question, asked)) {
      asked.survey.result().cancel(false);
    }
  }
}
