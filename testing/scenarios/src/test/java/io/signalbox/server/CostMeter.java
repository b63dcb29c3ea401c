package io.signalbox.server;

import com.sun.management.ThreadMXBean;
import io.signalbox.contract.Store;
import io.signalbox.contract.Tail;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Stands between a server and all that it is given: its loops, its stores and its links. It counts
 * what crosses, and the bytes that are allocated while control is on the server's side. So it knows
 * nothing of how the server is built, and charges it nothing of the simulation's.
 */
@SuppressWarnings("EnumOrdinal") // A cost is a column.
final class CostMeter {
  /** The columns of costs.txt. */
  enum Cost {
    /** Calls to the store that are answered. */
    TRIPS,
    /** Keys and ranges that are read. */
    SCANS,
    MUTATIONS,
    /** Keys and ranges on which commits rely. */
    CONFLICTS,
    /** Given by a loop to itself. */
    TASKS,
    TIMERS,
    /** Tasks that one loop gives to another. */
    HANDOVERS,
    BYTES
  }

  /** What the server hands out to be called back. */
  private static final Set<Class<?>> CALLBACKS =
      Set.of(Runnable.class, Consumer.class, LongConsumer.class, Tail.Listener.class);

  /** What a call gives the server to call in turn. */
  private static final Set<Class<?>> HANDLES =
      Set.of(Loop.Timer.class, Tail.class, Store.Watch.class);

  /** The array in which a proxy passes arguments, at the least. */
  private static final int ARGUMENTS_BYTES = 24;

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final long[] totals = new long[Cost.values().length];

  /** The loop on which the server's code is running, or null while it is not. */
  private Loop running;

  private long allocatedAtCrossing;

  long[] totals() {
    return totals.clone();
  }

  Loop loop(Loop loop) {
    return outward(Loop.class, loop, loop);
  }

  /** The loop is the bare one on which the store calls back. */
  Store store(Store store, Loop loop) {
    return outward(Store.class, store, loop);
  }

  Network network(Network network) {
    return new Network() {
      @Override
      public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
        return network.listen(
            address, maxFrameBytes, acceptors.stream().map(CostMeter.this::metered).toList());
      }

      @Override
      public Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver) {
        Loop bare = bare(loop);
        Link.Receiver metered = inward(Link.Receiver.class, receiver, bare);
        return outward(Link.class, network.connect(bare, address, maxFrameBytes, metered), bare);
      }
    };
  }

  private Network.Acceptor metered(Network.Acceptor acceptor) {
    Loop bare = bare(acceptor.loop());
    return new Network.Acceptor(
        bare,
        link ->
            inward(
                Link.Receiver.class,
                acceptor.accept().apply(outward(Link.class, link, bare)),
                bare));
  }

  private static Loop bare(Loop metered) {
    return ((Crossing) Proxy.getInvocationHandler(metered)).home;
  }

  private <T> T outward(Class<T> type, Object target, Loop home) {
    return proxy(type, new Crossing(target, home, false));
  }

  private <T> T inward(Class<T> type, Object target, Loop home) {
    return proxy(type, new Crossing(target, home, true));
  }

  private static <T> T proxy(Class<T> type, Crossing crossing) {
    return type.cast(
        Proxy.newProxyInstance(CostMeter.class.getClassLoader(), new Class<?>[] {type}, crossing));
  }

  /** Passes control to the server's code on that loop, or away from it, and tells who had it. */
  private Loop switchTo(Loop next) {
    long allocated = threads.getCurrentThreadAllocatedBytes();
    Loop previous = running;
    if (previous != null) {
      add(Cost.BYTES, allocated - allocatedAtCrossing);
    }
    allocatedAtCrossing = allocated;
    running = next;
    return previous;
  }

  private void add(Cost cost, long amount) {
    totals[cost.ordinal()] += amount;
  }

  private final class Crossing implements InvocationHandler {
    private final Object target;
    private final Loop home;
    private final boolean isInward;

    Crossing(Object target, Loop home, boolean isInward) {
      this.target = target;
      this.home = home;
      this.isInward = isInward;
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
      if (method.getName().equals("equals")) {
        return proxy == arguments[0];
      }
      Loop caller = switchTo(isInward ? home : null);
      try {
        if (!isInward && arguments != null) {
          add(Cost.BYTES, caller == null ? 0 : -ARGUMENTS_BYTES);
          count(method.getName(), arguments, caller);
          meterCallbacks(method.getParameterTypes(), arguments);
        }
        Object result = method.invoke(target, arguments);
        Class<?> type = method.getReturnType();
        return !isInward && HANDLES.contains(type) ? outward(type, result, home) : result;
      } catch (InvocationTargetException thrown) {
        throw thrown.getCause();
      } finally {
        switchTo(caller);
      }
    }

    private void meterCallbacks(Class<?>[] types, Object[] arguments) {
      for (int at = 0; at < types.length; at++) {
        if (CALLBACKS.contains(types[at])) {
          arguments[at] = inward(types[at], arguments[at], home);
        }
      }
    }

    private void count(String call, Object[] arguments, Loop caller) {
      if (target instanceof Loop && !call.equals("noteWork")) {
        add(
            call.equals("schedule") ? Cost.TIMERS : caller == home ? Cost.TASKS : Cost.HANDOVERS,
            1);
      } else if (target instanceof Store && !call.equals("tail")) {
        add(Cost.TRIPS, 1);
        for (Object argument : arguments) {
          if (argument instanceof List<?> queries) {
            add(Cost.SCANS, queries.size());
          } else if (argument instanceof Transaction commit) {
            add(Cost.MUTATIONS, commit.mutations().size());
            add(Cost.CONFLICTS, commit.readKeys().size() + commit.readRanges().size());
          }
        }
      }
    }
  }
}
