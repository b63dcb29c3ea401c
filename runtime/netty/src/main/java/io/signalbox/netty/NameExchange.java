package io.signalbox.netty;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Optional;

/** Swaps the names of two files at one stroke, which Linux can and Java has no call for. */
@SuppressWarnings("restricted") // The call only reads two strings.
final class NameExchange {
  private static final int AT_FDCWD = -100;
  private static final int RENAME_EXCHANGE = 2;

  private static final Charset NAMES =
      Charset.forName(System.getProperty("sun.jnu.encoding", "UTF-8"), Charset.defaultCharset());

  private static final Optional<MethodHandle> RENAMEAT2 =
      Linker.nativeLinker()
          .defaultLookup()
          .find("renameat2")
          .map(
              function ->
                  Linker.nativeLinker()
                      .downcallHandle(
                          function,
                          FunctionDescriptor.of(
                              JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, ADDRESS, JAVA_INT)));

  private NameExchange() {}

  /** False if nothing has changed: a file is missing, or the system or the file system cannot. */
  static boolean exchange(Path one, Path other) {
    if (RENAMEAT2.isEmpty()) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      return 0
          == (int)
              RENAMEAT2
                  .get()
                  .invokeExact(
                      AT_FDCWD,
                      arena.allocateFrom(one.toString(), NAMES),
                      AT_FDCWD,
                      arena.allocateFrom(other.toString(), NAMES),
                      RENAME_EXCHANGE);
    } catch (Throwable unusable) {
      return false;
    }
  }
}
