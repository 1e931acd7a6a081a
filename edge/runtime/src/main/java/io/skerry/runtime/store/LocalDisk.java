package io.skerry.runtime.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import io.skerry.base.env.Marker;
import io.skerry.runtime.PageCache;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory on the real disk. */
public final class LocalDisk implements Disk {
  private static final int DISCARD_STEP_BYTES = 2 << 20;

  private final Path directory;
  private final FileStore volume;
  private final Predicate<Path> readOnly;
  private @Nullable Marker marker;

  /** Opens the directory, creating it durably if needed. */
  public LocalDisk(Path directory) throws IOException {
    this(directory, _ -> false);
  }

  /** The same, with files that are opened only for reading. */
  public LocalDisk(Path directory, Predicate<Path> readOnly) throws IOException {
    this.readOnly = readOnly;
    this.directory = directory;
    createDurably(directory);
    this.volume = Files.getFileStore(directory);
  }

  /** Creates a directory and its missing parents, so that a power cut cannot undo them. */
  public static void createDurably(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurably(parent);
      Files.createDirectories(directory);
      LocalFile.syncDirectory(parent);
    }
  }

  @Override
  public DiskFile open(String name) throws IOException {
    Path path = directory.resolve(name);
    return readOnly.test(path)
        ? new LocalFile(path, READ)
        : new LocalFile(path, CREATE, READ, WRITE);
  }

  @Override
  public DiskFile openUncached(String name) throws IOException {
    Path path = directory.resolve(name);
    try {
      return new DirectFile(path, Math.toIntExact(volume.getBlockSize()));
    } catch (IOException | UnsupportedOperationException refused) {
      // Some file systems, such as those in memory, have no direct reads. That is no damage.
      return new LocalFile(path, READ);
    }
  }

  @Override
  public List<String> list() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> String.valueOf(file.getFileName())).sorted().toList();
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(directory.resolve(from), directory.resolve(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  /**
   * A file system may tell the device of freed blocks at once, and all syncs wait for that. So a
   * large file is freed in steps: see journal/tail-by-phases.md.
   */
  @Override
  public void discard(String name) throws IOException {
    try (LocalFile large = openIfLargeAndSole(directory.resolve(name))) {
      delete(name);
      if (large != null) {
        // Otherwise a power cut could bring it back cut short.
        syncDirectory();
        for (long steps = large.size() / DISCARD_STEP_BYTES; steps > 0; steps--) {
          large.truncate(steps * DISCARD_STEP_BYTES);
        }
      }
    }
  }

  /** A file with another name, as in a copy that was made of links, must stay whole. */
  private static @Nullable LocalFile openIfLargeAndSole(Path path) {
    try {
      return Files.size(path) > 2 * DISCARD_STEP_BYTES
              && !Files.isSymbolicLink(path)
              && Files.getAttribute(path, "unix:nlink").equals(1)
          ? new LocalFile(path, WRITE)
          : null;
    } catch (IOException | UnsupportedOperationException _) {
      return null;
    }
  }

  @Override
  public void syncDirectory() throws IOException {
    LocalFile.syncDirectory(directory);
  }

  @Override
  public long freeBytes() throws IOException {
    return volume.getUsableSpace();
  }

  @Override
  public void holdRoom(long bytes) throws IOException {
    HeldRoom.hold(directory.resolve("held-room"), bytes);
  }

  @Override
  public synchronized Marker takeMarker() {
    if (marker == null) {
      marker = SharedMemoryMarker.take(directory);
    }
    return marker;
  }

  @Override
  public Impatient newImpatient() {
    return new DiskThreads(directory, PageCache.serves(volume), Duration.ofSeconds(2));
  }
}
