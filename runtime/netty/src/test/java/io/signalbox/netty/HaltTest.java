package io.signalbox.netty;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** How a process ends when one of its loops is broken. */
@EnabledOnOs(OS.LINUX)
class HaltTest {
  @Test
  void noNativeLibrarysDestructorRuns() throws Exception {
    String java = ProcessHandle.current().info().command().orElseThrow();
    var builder =
        new ProcessBuilder(java, "-Xmx128m", Broken.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));

    assertThat(builder.start().waitFor()).isEqualTo(NettyRuntime.BROKEN_STATUS);
  }

  /** A process with a destructor that crashes it. */
  static final class Broken {
    private Broken() {}

    @SuppressWarnings("restricted") // It is meant to crash.
    static void main(String[] arguments) throws Throwable {
      SymbolLookup libc = Linker.nativeLinker().defaultLookup();
      Linker.nativeLinker()
          .downcallHandle(
              libc.findOrThrow("__cxa_atexit"),
              FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, ADDRESS))
          .invokeExact(libc.findOrThrow("abort"), MemorySegment.NULL, MemorySegment.NULL);
      new NettyRuntime()
          .newLoop("broken")
          .execute(
              () -> {
                throw new IllegalStateException();
              });
      Thread.currentThread().join();
    }
  }
}
