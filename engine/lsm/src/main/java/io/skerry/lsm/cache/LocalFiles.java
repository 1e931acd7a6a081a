package io.skerry.lsm.cache;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of the files that the object store does not have yet. Each begins in the heap and may
 * move to the disk, where nothing evicts it. Safe for any thread.
 *
 * <p>The log has all that they hold, so nothing is synced, and no later process uses them. Readers
 * check what they get, as they do with the cache. A file that fails a check or a read, or whose
 * disk hangs for long, is reported as lost.
 */
public final class LocalFiles {
  /** Every name begins so, and no key of the store does. */
  public static final String FOLDER = "local/";

  /** A disk that stalls for less than this costs no replay. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** Reads that fail further apart than this have met two stalls. */
  private static final Duration STALL_GAP = Duration.ofMinutes(1);

  /** When the first and the last read of a row failed. */
  private record Stall(long firstNanos, long lastNanos) {}

  private static final class Content {
    final String nameOnDisk;
    final int length;
    volatile @Nullable Slice inHeap;
    volatile int checksum;
    volatile @Nullable Stall stall;

    Content(String nameOnDisk, Slice bytes) {
      this.nameOnDisk = nameOnDisk;
      length = bytes.length();
      inHeap = bytes;
    }
  }

  private final DiskCache disk;
  private final LongSupplier clockNanos;
  private final Map<String, Content> files = new ConcurrentHashMap<>();
  private final AtomicLong count = new AtomicLong();
  private volatile Consumer<String> onLost = _ -> {};

  public LocalFiles(DiskCache disk, LongSupplier clockNanos) {
    this.disk = disk;
    this.clockNanos = clockNanos;
  }

  public static boolean isLocal(String name) {
    return name.startsWith(FOLDER);
  }

  /** Any thread may call the listener, and again for the same file. */
  public void onLost(Consumer<String> listener) {
    onLost = listener;
  }

  /** Keeps a new file in the heap. */
  public void add(String name, Slice bytes) {
    files.put(name, new Content("local-" + count.incrementAndGet(), bytes));
  }

  /** The heap that a file takes until it is moved. */
  public long heapBytes(String name) {
    Slice bytes = Objects.requireNonNull(files.get(name)).inHeap;
    return bytes == null ? 0 : bytes.array().length;
  }

  /**
   * Blocks. If it fails, the file stays in the heap. It must not be removed meanwhile.
   *
   * @param spareBytes what must be left free on the disk
   */
  public void moveToDisk(String name, long spareBytes) throws IOException {
    Content file = contentOf(name);
    Slice bytes = Objects.requireNonNull(file.inHeap);
    file.checksum = Bytes.crc32c(bytes.array(), bytes.offset(), bytes.length());
    disk.writeApart(file.nameOnDisk, bytes, spareBytes);
    file.inHeap = null;
  }

  /** Blocks. What is free on the disk. */
  public long freeBytes() throws IOException {
    return disk.freeBytes();
  }

  /** Blocks if the file is on the disk. Later reads of it fail. */
  public void remove(String name) {
    Content file = files.remove(name);
    if (file != null && file.inHeap == null) {
      disk.deleteApart(file.nameOnDisk);
    }
  }

  /** Blocks. All of a file, just as it was added, for its upload. */
  public Slice readWhole(String name) throws IOException {
    Content file = contentOf(name);
    Slice inHeap = file.inHeap;
    if (inHeap != null) {
      return inHeap;
    }
    byte[] bytes = readFromDisk(name, file, 0, file.length);
    if (Bytes.crc32c(bytes, 0, bytes.length) != file.checksum) {
      throw lose(name, new MalformedException("its checksum does not match"));
    }
    return Slice.of(bytes);
  }

  /** Blocks. Returns what {@code check} makes of a copy of a range. */
  <T> T read(String name, int offset, int length, Function<Slice, T> check) {
    try {
      Content file = contentOf(name);
      Slice inHeap = file.inHeap;
      return check.apply(
          Slice.of(
              inHeap != null
                  ? inHeap.slice(offset, length).toArray()
                  : readFromDisk(name, file, offset, length)));
    } catch (MalformedException damage) {
      throw lose(name, damage);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read file " + name + ": " + e, e);
    }
  }

  void onDamaged(String name) {
    if (files.containsKey(name)) {
      onLost.accept(name);
    }
  }

  /** The gateway asks again for a read that fails so, and that waits for the replay. */
  private UncheckedIOException lose(String name, Exception cause) {
    onDamaged(name);
    return new UncheckedIOException(
        "file " + name + " is lost from this node's disk: " + cause.getMessage(),
        new IOException(cause));
  }

  private byte[] readFromDisk(String name, Content file, int offset, int length)
      throws IOException {
    try {
      byte[] bytes = disk.readApart(file.nameOnDisk, offset, length);
      file.stall = null;
      return bytes;
    } catch (EOFException unreadable) {
      throw lose(name, unreadable);
    } catch (IOException stall) {
      long now = clockNanos.getAsLong();
      Stall known = file.stall;
      long since =
          known == null || now - known.lastNanos > STALL_GAP.toNanos() ? now : known.firstNanos;
      file.stall = new Stall(since, now);
      if (now - since >= PATIENCE.toNanos()) {
        throw lose(name, stall);
      }
      throw stall;
    }
  }

  private Content contentOf(String name) throws IOException {
    Content file = files.get(name);
    if (file == null) {
      throw new IOException("a purge has removed it");
    }
    return file;
  }
}
