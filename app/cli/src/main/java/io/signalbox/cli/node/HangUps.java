package io.signalbox.cli.node;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.Semaphore;
import org.slf4j.LoggerFactory;

/** The SIGHUPs that this process gets. */
final class HangUps {
  /** The same on every Unix. */
  private static final int SIGHUP = 1;

  private final Semaphore received = new Semaphore(0);

  /** Takes them from now on. */
  HangUps() {
    try {
      stopIgnoring();
      // By reflection, since the compiler's warning about this class cannot be turned off.
      Class<?> signal = Class.forName("sun.misc.Signal");
      Class<?> handler = Class.forName("sun.misc.SignalHandler");
      var release =
          MethodHandles.publicLookup().bind(received, "release", MethodType.methodType(void.class));
      signal
          .getMethod("handle", signal, handler)
          .invoke(
              null,
              signal.getConstructor(String.class).newInstance("HUP"),
              MethodHandleProxies.asInterfaceInstance(
                  handler, MethodHandles.dropArguments(release, 0, signal)));
    } catch (Throwable failure) {
      LoggerFactory.getLogger(HangUps.class)
          .warn("This JVM cannot take SIGHUP, so no setting can be reloaded", failure);
    }
  }

  /** Returns once one has come since it last returned. */
  void await() {
    received.acquireUninterruptibly();
    received.drainPermits();
  }

  /**
   * A JVM leaves alone a signal that was ignored when it started, as this is by the launcher and by
   * nohup. The default action would end the process, so a harmless function stands in.
   */
  @SuppressWarnings("restricted") // The launcher allows native access.
  private static void stopIgnoring() throws Throwable {
    Linker linker = Linker.nativeLinker();
    linker
        .downcallHandle(
            linker.defaultLookup().findOrThrow("signal"),
            FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.ADDRESS))
        .invokeExact(SIGHUP, linker.defaultLookup().findOrThrow("getpid"));
  }
}
