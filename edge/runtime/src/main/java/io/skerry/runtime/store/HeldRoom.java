package io.skerry.runtime.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Holds room on a Linux file system, as blocks behind the end of an empty file. Nothing is written,
 * and a copy of the directory takes no more room for it.
 */
final class HeldRoom {
  private static final int O_WRONLY = 1;
  private static final int FALLOC_FL_KEEP_SIZE = 1;

  private HeldRoom() {}

  /** A file system that cannot do this, or lacks the room, holds less or none. */
  static void hold(Path file, long bytes) throws IOException {
    if (Files.exists(file)) {
      Files.delete(file);
    }
    if (bytes == 0 || !System.getProperty("os.name").equals("Linux")) {
      return;
    }
    Files.createFile(file);
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int)
              function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT))
                  .invokeExact(arena.allocateFrom(file.toString()), O_WRONLY);
      if (descriptor >= 0) {
        function("fallocate", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG))
            .invokeExact(descriptor, FALLOC_FL_KEEP_SIZE, 0L, bytes);
        function("close", FunctionDescriptor.ofVoid(JAVA_INT)).invokeExact(descriptor);
      }
    } catch (Throwable failure) {
      throw new IOException("cannot hold room in " + file, failure);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
