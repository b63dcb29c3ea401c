package io.signalbox.netty.cores;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Gives a process's loops their time slices, and keeps them to its share of the cores while that
 * helps. On a busy machine Linux would put a waking loop behind another though cores are idle.
 *
 * <p>Compilers and collectors keep to the clients' share meanwhile. A request passes a client once,
 * but its server and the store several times, and waits each time for a core that such a thread has
 * taken. All other threads may always run anywhere.
 */
public final class ThreadPlacer {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Pattern BACKGROUND = Pattern.compile("(C[12] Compiler|ZWorker).*");

  private final Kernel kernel;
  private final Function<String, Optional<Duration>> slices;
  private final BitSet all;
  private final BitSet own;
  private final BitSet ofBackground;
  private final Confinement confinement = new Confinement();
  private final SpareCores spare;

  /** The times of the loops at the last look, by their threads' ids. */
  private final Map<Long, Kernel.Times> loops = new HashMap<>();

  private final Set<Long> background = new HashSet<>();

  /** A thread has its maker's name until it runs, so one is judged at its second look. */
  private Set<Long> seen = Set.of();

  private Set<Long> judged = Set.of();
  private Map<Integer, Kernel.Ticks> ticks = Map.of();
  private long lookedNanos = System.nanoTime();

  ThreadPlacer(
      Kernel kernel,
      Function<String, Optional<Duration>> slices,
      BitSet all,
      BitSet own,
      BitSet ofBackground,
      SpareCores spare) {
    this.spare = spare;
    this.kernel = kernel;
    this.slices = slices;
    this.all = all;
    this.own = own;
    this.ofBackground = ofBackground;
  }

  /**
   * Does so from now on, on a thread of its own.
   *
   * @param slices the time slice for a thread's name, if that is a loop's
   * @param share empty unless the process shares the machine with the rest of its cluster
   */
  public static void start(Function<String, Optional<Duration>> slices, Optional<CoreShare> share) {
    start(slices, share, () -> true, _ -> {});
  }

  /**
   * The same for a process that takes any core until it has started: its share is for its usual
   * work.
   *
   * @param onSpareCores hears each second whether cores are to spare. Under a CPU quota none are
   */
  public static void start(
      Function<String, Optional<Duration>> slices,
      Optional<CoreShare> share,
      BooleanSupplier hasStarted,
      Consumer<Boolean> onSpareCores) {
    Thread.ofPlatform()
        .name("thread-placer")
        .daemon()
        .start(() -> run(slices, share, hasStarted, onSpareCores));
  }

  private static void run(
      Function<String, Optional<Duration>> slices,
      Optional<CoreShare> share,
      BooleanSupplier hasStarted,
      Consumer<Boolean> onSpareCores) {
    try {
      // A start has better uses for the cores.
      Thread.sleep(INTERVAL);
      if (Kernel.open().orElse(null) instanceof Kernel kernel) {
        BitSet all = kernel.cores(ProcessHandle.current().pid());
        boolean hasQuota = Runtime.getRuntime().availableProcessors() < all.cardinality();
        BitSet own = share.filter(_ -> !hasQuota).map(it -> it.among(all)).orElseGet(BitSet::new);
        var spare = new SpareCores(hasQuota ? 0 : all.cardinality(), onSpareCores);
        var placer =
            new ThreadPlacer(kernel, slices, all, own, CoreShare.CLIENTS.among(all), spare);
        for (; ; Thread.sleep(INTERVAL)) {
          placer.look(hasStarted.getAsBoolean());
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  void look(boolean mayConfine) {
    try {
      List<Long> threads = kernel.threads();
      loops.keySet().retainAll(Set.copyOf(threads));
      background.retainAll(Set.copyOf(threads));
      for (long thread : threads) {
        if (seen.contains(thread) && !judged.contains(thread)) {
          judge(thread);
        }
      }
      judged = seen;
      seen = Set.copyOf(threads);
      Map<Integer, Kernel.Ticks> earlierTicks = ticks;
      ticks = kernel.ticks();
      spare.after(earlierTicks.isEmpty() ? 0 : sum(ticks, all).idleSince(sum(earlierTicks, all)));
      if (!own.isEmpty()) {
        Confinement.Load load = measure(earlierTicks);
        if (mayConfine) {
          decide(load);
        }
      }
    } catch (IOException | UncheckedIOException failure) {
      // As when clients have taken every file descriptor.
      spare.after(0);
      LoggerFactory.getLogger(ThreadPlacer.class).debug("Cannot look at the threads", failure);
    }
  }

  void decide(Confinement.Load load) {
    boolean wasConfined = confinement.isConfined();
    confinement.after(load);
    if (confinement.isConfined() != wasConfined) {
      loops.keySet().forEach(this::place);
      background.forEach(this::place);
    }
  }

  private void judge(long thread) {
    String name = kernel.name(thread);
    Optional<Duration> slice = slices.apply(name);
    if (slice.isPresent()) {
      kernel.setTimeSlice(thread, slice.get());
      loops.put(thread, kernel.times(thread));
    } else if (BACKGROUND.matcher(name).matches()) {
      background.add(thread);
    }
    if (!own.isEmpty()) {
      // A thread begins with the cores of the one that made it.
      place(thread);
    }
  }

  private void place(long thread) {
    BitSet share =
        loops.containsKey(thread) ? own : background.contains(thread) ? ofBackground : all;
    kernel.setCores(thread, confinement.isConfined() ? share : all);
  }

  private Confinement.Load measure(Map<Integer, Kernel.Ticks> earlierTicks) {
    long nowNanos = System.nanoTime();
    double spanNanos = nowNanos - lookedNanos;
    lookedNanos = nowNanos;
    long runningNanos = 0;
    long waitingNanos = 0;
    for (var loop : loops.entrySet()) {
      Kernel.Times now = kernel.times(loop.getKey());
      if (now.runningNanos() > loop.getValue().runningNanos()) {
        Kernel.Times earlier = loop.setValue(now);
        runningNanos += now.runningNanos() - earlier.runningNanos();
        waitingNanos += now.waitingNanos() - earlier.waitingNanos();
      }
    }
    BitSet others = (BitSet) all.clone();
    others.andNot(own);
    return new Confinement.Load(
        runningNanos / spanNanos,
        waitingNanos / spanNanos,
        sum(ticks, own).idleSince(sum(earlierTicks, own)),
        sum(ticks, others).idleSince(sum(earlierTicks, others)));
  }

  private static Kernel.Ticks sum(Map<Integer, Kernel.Ticks> ticks, BitSet cores) {
    List<Kernel.Ticks> some =
        cores.stream().mapToObj(core -> ticks.getOrDefault(core, new Kernel.Ticks(0, 0))).toList();
    return new Kernel.Ticks(
        some.stream().mapToLong(Kernel.Ticks::idle).sum(),
        some.stream().mapToLong(Kernel.Ticks::all).sum());
  }
}
