package io.skerry.runtime.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Marker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Marker} in a mapped file of {@code /dev/shm}, which is named after the directory. Each
 * process puts a new file in the last one's place, and locks it for life. So one that is only
 * paused leaves nothing to its successor, and cannot write over what that writes.
 */
final class SharedMemoryMarker implements Marker {
  private static final Logger LOG = LoggerFactory.getLogger(SharedMemoryMarker.class);
  private static final Path FOLDER = Path.of("/dev/shm");

  /** The lock ends when this is closed or collected. */
  private final FileChannel channel;

  private final ByteBuffer memory;

  private SharedMemoryMarker(Path path, Path draft) throws IOException {
    Slice left = leftIn(path, draft);
    channel = FileChannel.open(draft, READ, WRITE);
    var _ = channel.lock();
    // A store to a page that the file does not have yet could fail.
    channel.write(ByteBuffer.allocate(BYTES));
    memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES);
    memory.put(0, left.array(), left.offset(), left.length());
    Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
  }

  static Path pathOf(Path directory) {
    byte[] name = directory.toAbsolutePath().toString().getBytes(StandardCharsets.UTF_8);
    return FOLDER.resolve("skerry-marker-1-" + UUID.nameUUIDFromBytes(name));
  }

  static Marker take(Path directory) {
    try {
      if (!Files.getFileStore(FOLDER).type().equals("tmpfs")) {
        throw new IOException(FOLDER + " is not in memory");
      }
      Path draft = Files.createTempFile(FOLDER, "skerry-marker-", ".tmp");
      try {
        return new SharedMemoryMarker(pathOf(directory), draft);
      } finally {
        Files.deleteIfExists(draft);
      }
    } catch (IOException failure) {
      LOG.info(
          "after a crash this node will need both peers of each topic, since it can keep no marker"
              + " in {}: {}",
          FOLDER,
          failure.toString());
      return Marker.NONE;
    }
  }

  /** Anybody can write to the folder, so only a file with the draft's owner counts. */
  private static Slice leftIn(Path path, Path draft) {
    try (FileChannel last = FileChannel.open(path, READ, WRITE, NOFOLLOW_LINKS)) {
      if (!Files.getOwner(path, NOFOLLOW_LINKS).equals(Files.getOwner(draft))
          || last.tryLock() == null) {
        return Slice.EMPTY;
      }
      ByteBuffer content = ByteBuffer.allocate(BYTES);
      return new Slice(content.array(), 0, Math.max(0, last.read(content)));
    } catch (IOException | OverlappingFileLockException none) {
      return Slice.EMPTY;
    }
  }

  @Override
  public Slice content() {
    byte[] bytes = new byte[BYTES];
    memory.get(0, bytes);
    return Slice.of(bytes);
  }

  @Override
  public void write(Slice content) {
    memory.put(0, content.array(), content.offset(), content.length());
  }
}
