package io.skerry.runtime.store;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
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

  /** At up to 4 bytes each, these and a draft's suffix fit in the 255 bytes of a name. */
  private static final int DRAFT_CODE_POINTS_MAX = 60;

  private WholeFile() {}

  /**
   * Of several writers at once, the last to finish wins. A file that is replaced keeps its mode.
   */
  public static void write(Path file, Content content) throws IOException {
    int[] start =
        String.valueOf(file.getFileName()).codePoints().limit(DRAFT_CODE_POINTS_MAX).toArray();
    String name = new String(start, 0, start.length);
    Path draft =
        file.resolveSibling("%s.%08x.part".formatted(name, ThreadLocalRandom.current().nextInt()));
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
      try {
        LocalFile.syncDirectory(file.toAbsolutePath().resolveSibling("."));
      } catch (AccessDeniedException _) {
        // Only a reader can sync a folder. A file system's journal commits the rename with this.
        channel.force(true);
      }
    }
  }
}
