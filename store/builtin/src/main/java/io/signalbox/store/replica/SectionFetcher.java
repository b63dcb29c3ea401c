package io.signalbox.store.replica;

import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.Section;
import io.signalbox.store.protocol.SectionId;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Finds the sections that a node needs and does not have in memory: on its own disk, or else at
 * another holder of the same replica set. A node lacks a section if it was away, or if a client
 * died between two sends, or merely if its link from that client is slow. One search is under way
 * at a time, for as many sections as are lacking. {@link FetchAhead} helps it along.
 */
final class SectionFetcher {
  /** A section is often only a little behind the entry that orders it. */
  private static final Duration GRACE = Duration.ofMillis(3);

  private static final int PATIENCE_TICKS = 4;
  private static final int MAX_PATIENCE_TICKS = 40;
  private static final int FIRST_IDS = 8;
  static final int MAX_IDS = 1024;

  private final NodeContext context;
  private final SectionLog sections;
  private final Lookahead lookahead;
  private final LongSupplier commitRound;
  private final Runnable onFound;
  private final FetchAhead ahead;

  /** The peers that have been asked for the first lacking section, and those that said no. */
  private final Set<Integer> asked = new HashSet<>();

  private final Set<Integer> denied = new HashSet<>();

  /** The last question to each peer, if it has yet to answer that. */
  private final Map<Integer, Asked> unanswered = new HashMap<>();

  private final Map<Integer, Timeout> timeouts = new HashMap<>();

  /** How long each peer's last answer took. */
  private final Map<Integer, Long> tookTicks = new HashMap<>();

  private Optional<SectionId> first = Optional.empty();
  private Optional<GossipView> view = Optional.empty();
  private State state = State.IDLE;
  private int peer;

  /** The same for as long as the first lacking section is, so that a slow denial counts too. */
  private long question;

  /** What had committed when that was first asked, and has been in it each time since. */
  private final Set<SectionId> alwaysAsked = new HashSet<>();

  /** It grows only with prompt answers: one of megabytes may never get through a narrow link. */
  private int mostIds = FIRST_IDS;

  private long fetchedBytes;
  private int silentTicks;
  private long ticks;

  private record Asked(long question, long ticks) {}

  private enum State {
    IDLE,
    PAUSING,
    READING,
    ASKING
  }

  SectionFetcher(
      NodeContext context,
      SectionLog sections,
      Lookahead lookahead,
      LongSupplier commitRound,
      Runnable onFound) {
    this.context = context;
    this.sections = sections;
    this.lookahead = lookahead;
    this.commitRound = commitRound;
    this.onFound = onFound;
    this.ahead = new FetchAhead(context);
  }

  /** Whether the section is not here, and every other holder that can be heard has said so too. */
  boolean isNowhere(ApplyStep.Part part) {
    return first.equals(Optional.of(part.id))
        && !sections.has(part.id)
        && peers(part).allMatch(denied::contains);
  }

  /** Whether some holder has said that it does not have the section. */
  boolean isDenied(ApplyStep.Part part) {
    return first.equals(Optional.of(part.id)) && !denied.isEmpty();
  }

  /** A section that {@link #isNowhere}, and the later ones that the same denials were about. */
  List<ApplyStep.Part> nowhereFrom(ApplyStep.Part part) {
    return lookahead
        .lacking()
        .filter(it -> it == part || (alwaysAsked.contains(it.id) && !sections.has(it.id)))
        .toList();
  }

  /** How much it has had from peers since the node started, or last kept up. */
  long fetchedBytes() {
    return fetchedBytes;
  }

  void onKeptUp() {
    fetchedBytes = 0;
  }

  /** Starts a search soon, if anything is lacking. */
  void advance() {
    if (state == State.IDLE && lookahead.lacksAny()) {
      state = State.PAUSING;
      context.loop().schedule(GRACE, this::search);
    }
  }

  void tick(GossipView newView) {
    view = Optional.of(newView);
    ticks++;
    ahead.tick();
    // What a peer said before it went quiet may not be true of the process that comes back.
    denied.removeIf(newView::isSilent);
    unanswered.keySet().removeIf(newView::isSilent);
    // A second peer's answer would only queue up behind the first on a narrow link.
    if (state == State.ASKING && ++silentTicks > PATIENCE_TICKS && !mayBeAnswering(peer)) {
      search();
    }
  }

  /** An answer that comes late is as good as any. */
  void onSections(int node, long answered, List<Section> found) {
    for (Section section : found) {
      if (!sections.takesNoMore() && lookahead.offer(section)) {
        sections.add(section);
        fetchedBytes += section.sizeBytes();
      }
    }
    if (unanswered.get(node) instanceof Asked last && last.question == answered) {
      unanswered.remove(node);
      timeoutOf(node).onAnswered(ticks - last.ticks);
      adjustMostIds(node, ticks - last.ticks);
      ahead.onFetchersAnswer(found, ticks - last.ticks);
    }
    ahead.onAnswer(answered, found);
    if (state == State.ASKING && answered == question) {
      // An answer that has only what a late one brought first says nothing of the rest.
      if (found.isEmpty()) {
        denied.add(node);
      } else {
        asked.remove(node);
      }
      onFound.run();
      search();
    } else {
      onFound.run();
    }
    if (state == State.ASKING && ahead.isDue() && !sections.isCongested()) {
      lookahead.lacking().findFirst().ifPresent(this::askAhead);
    }
  }

  /** Of one peer, which then reads its log in order, and not of the leader if there is another. */
  private void askAhead(ApplyStep.Part head) {
    Optional<Integer> leader = view.flatMap(GossipView::leader);
    Optional<Integer> helper =
        peers(head)
            .filter(node -> !denied.contains(node) && view.orElseThrow().isKeepingUp(node))
            .min(Comparator.comparing(node -> leader.equals(Optional.of(node))));
    while (helper.isPresent()
        && ahead.isDue()
        && ahead.ask(helper.get(), idsToFetch(head, lookahead.lacking()))) {
      // It has asked.
    }
  }

  private Stream<SectionId> idsToFetch(ApplyStep.Part head, Stream<ApplyStep.Part> parts) {
    return parts.map(part -> part.id).filter(id -> id.set() == head.id.set() && !sections.has(id));
  }

  /** An answer that is no slower than the last is late for its distance, and not for its size. */
  private void adjustMostIds(int node, long took) {
    boolean isPrompt = took <= Math.max(PATIENCE_TICKS, tookTicks.getOrDefault(node, 0L) + 1);
    tookTicks.put(node, took);
    mostIds = Math.clamp(isPrompt ? 2L * mostIds : mostIds / 2, 1, MAX_IDS);
  }

  private void search() {
    List<ApplyStep.Part> parts = lookahead.lacking().limit(MAX_IDS).toList();
    if (parts.isEmpty()) {
      state = State.IDLE;
      return;
    }
    ApplyStep.Part head = parts.getFirst();
    if (!first.equals(Optional.of(head.id))) {
      first = Optional.of(head.id);
      alwaysAsked.clear();
      parts.stream()
          .filter(
              it -> it.id.set() == head.id.set() && it.step().round() <= commitRound.getAsLong())
          .forEach(it -> alwaysAsked.add(it.id));
      question = context.random().nextLong();
      asked.clear();
      denied.clear();
    }
    if (sections.has(head.id)) {
      state = State.READING;
      sections.findMany(parts.stream().map(part -> part.id).toList(), this::onRead);
    } else if (sections.scan().isPresent()) {
      state = State.IDLE;
    } else {
      ask(head);
    }
  }

  private void onRead(List<Section> found) {
    found.forEach(lookahead::offer);
    onFound.run();
    context.loop().execute(this::search);
  }

  /** It keeps to the peer that last answered. Once all have been asked, it waits for a tick. */
  private void ask(ApplyStep.Part head) {
    state = State.ASKING;
    Optional<Integer> next =
        peers(head)
            .filter(node -> !asked.contains(node) && !mayBeAnswering(node))
            .min(Comparator.comparing(node -> node != peer));
    if (next.isEmpty() || sections.isCongested()) {
      asked.clear();
      silentTicks = PATIENCE_TICKS;
      return;
    }
    peer = next.get();
    asked.add(peer);
    if (unanswered.put(peer, new Asked(question, ticks)) != null) {
      timeoutOf(peer).onExpired();
      mostIds = 1;
    }
    silentTicks = 0;
    List<SectionId> ids =
        ahead.chooseFetchersIds(idsToFetch(head, lookahead.lacking()), head.id, mostIds);
    alwaysAsked.retainAll(new HashSet<>(ids));
    context.sender().send(peer, new Message.AskSections(question, ids));
  }

  private boolean mayBeAnswering(int node) {
    return unanswered.get(node) instanceof Asked last
        && ticks - last.ticks <= timeoutOf(node).ticks();
  }

  private Timeout timeoutOf(int node) {
    return timeouts.computeIfAbsent(node, _ -> new Timeout(PATIENCE_TICKS, MAX_PATIENCE_TICKS));
  }

  private Stream<Integer> peers(ApplyStep.Part part) {
    return part.step().sets.holders(part.id.set()).stream()
        .filter(node -> node != context.self())
        .filter(node -> view.flatMap(it -> it.report(node)).isPresent());
  }
}
