package io.skerry.runtime.store;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ThreadLocalRandom;

/** Writes a file that has its name only once it is whole, and then outlasts a loss of power. */
public final class WholeFile {
  /** Writes the content. It may close the stream. */
  @FunctionalInterface
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private WholeFile() {}

  /**
   * Of several writers at once, the last to finish wins. A file that is replaced keeps its mode.
   */
  public static void write(Path file, Content content) throws IOException {
    Path draft =
        file.resolveSibling(
            "%s.%08x.part".formatted(file.getFileName(), ThreadLocalRandom.current().nextInt()));
    // The channel is open from the start, so that it hears of every failed write-back.
    try (FileChannel channel =
        FileChannel.open(draft, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      draft.toFile().deleteOnExit();
      try {
        try (OutputStream out = Files.newOutputStream(draft, StandardOpenOption.WRITE)) {
          if (Files.exists(file)) {
            Files.setPosixFilePermissions(draft, Files.getPosixFilePermissions(file));
          }
          content.writeTo(out);
        }
        channel.force(true);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(draft);
      }
    }
    LocalFile.syncDirectory(file.toAbsolutePath().resolveSibling("."));
  }
}
