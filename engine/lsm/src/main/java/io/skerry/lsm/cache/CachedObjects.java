package io.skerry.lsm.cache;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;

/**
 * Immutable objects in the store, read through the disk cache, and the {@link LocalFiles} that are
 * on their way there. Calls block.
 */
public final class CachedObjects {
  /** A request to S3 takes about as long for any size up to this. */
  public static final int SEGMENT_BYTES = 1 << 20;

  /** A larger object costs more to fetch whole than the ranges that its readers want. */
  private static final int WHOLE_BYTES_MAX = 16 << 20;

  /** A whole object comes in requests of this size. */
  public static final int PIECE_BYTES = 4 << 20;

  /** While so much is on its way, readers fetch only their ranges. */
  private static final int PIECE_BYTES_AT_ONCE = 48 << 20;

  /** Bytes that no reader has asked for take at most this fraction of the cache at a time. */
  private static final int UNASKED_DIVISOR = 16;

  /** Whole objects leave this fraction of the cache to the ranges of those that do not fit. */
  private static final int LEFT_FOR_RANGES_DIVISOR = 4;

  /** A smaller object is always fetched whole. */
  private static final int SMALL_BYTES = 128 << 10;

  /** So much more comes with an object's end, since a file's keys lie just before its index. */
  private static final int TAIL_BYTES = 48 << 10;

  /** A reader's part in a miss. */
  @FunctionalInterface
  public interface Miss {
    /**
     * Called before each wait for the store. Returns whether the reader is going through the
     * object, so that whole segments are worth fetching, and not just the bytes that it asks for.
     */
    boolean wantsSegments();
  }

  private record Fetch(String object, int start, int end) {}

  private final ObjectStore store;
  private final DiskCache disk;
  private final LocalFiles local;
  private final KeyedLocks fetches = new KeyedLocks();
  private final Semaphore pieceBytes = new Semaphore(PIECE_BYTES_AT_ONCE);
  private final Metrics.Counter requests;
  private final Metrics.Counter fetchedBytes;

  /** Held to keep a fetch, and alone to begin a sweep, which then sees all that was kept. */
  private final ReadWriteLock keeping = new ReentrantReadWriteLock();

  private final AtomicLong sweeps = new AtomicLong();

  public CachedObjects(ObjectStore store, DiskCache disk, LocalFiles local, Metrics metrics) {
    this.local = local;
    this.store = store;
    this.disk = disk;
    requests =
        metrics.counter("skerry_file_fetches_total", "Reads of files from the object store.");
    fetchedBytes =
        metrics.counter("skerry_file_fetched_bytes_total", "Bytes of files read from the store.");
  }

  /** Stores an object and keeps a local copy, since new files are the ones that get read. */
  public void put(String object, Slice content) throws IOException {
    store.put(object, content);
    keep(object, 0, content);
  }

  /**
   * Reads a range and returns what {@code check} makes of it. If that throws {@link
   * MalformedException} for a local copy, the store is asked instead. A failure of the store is an
   * {@link UncheckedIOException}.
   */
  public <T> T read(
      String object, int size, int offset, int length, Miss miss, Function<Slice, T> check) {
    return readLocally(object, offset, length, check)
        .orElseGet(
            () -> {
              Fetch fetch = around(object, size, offset, offset + length, miss.wantsSegments());
              return fetches.inTurn(
                  fetch,
                  () ->
                      readLocally(object, offset, length, check)
                          .orElseGet(() -> fetch(fetch, offset, new byte[length], check)));
            });
  }

  /**
   * Like {@link #read}, but a miss brings the whole object if there is {@linkplain #hasIdleRoomFor
   * idle room}, since others are about to read it.
   */
  public <T> T readFromWhole(
      String object, int size, int offset, int length, Miss miss, Function<Slice, T> check) {
    if (!isLocal(object, offset, (long) offset + length) && hasIdleRoomFor(size)) {
      miss.wantsSegments();
      prefetchWhole(object, size);
    }
    return read(object, size, offset, length, miss, check);
  }

  /** Copies an object to the disk, but for the pieces that there is no memory for just now. */
  public void prefetchWhole(String object, int size) {
    for (int start = 0; start < size; start += PIECE_BYTES) {
      Fetch piece = new Fetch(object, start, Math.min(size, start + PIECE_BYTES));
      fetches.inTurn(piece, () -> isLocal(object, piece.start, piece.end) || fetchIfRoom(piece));
    }
  }

  private boolean fetchIfRoom(Fetch piece) {
    if (!pieceBytes.tryAcquire(piece.end - piece.start)) {
      return false;
    }
    try {
      return fetch(piece, piece.start, new byte[0], _ -> true);
    } finally {
      pieceBytes.release(piece.end - piece.start);
    }
  }

  /** Whether so many bytes that are fetched unasked would still be here for their readers. */
  public boolean hasRoomFor(long bytes) {
    return bytes <= disk.capacityBytes() / UNASKED_DIVISOR && disk.isWritable();
  }

  /** Whether so many bytes would displace none that are in use, which would be fetched again. */
  public boolean hasIdleRoomFor(long bytes) {
    return disk.hasIdleRoomFor(bytes + disk.capacityBytes() / LEFT_FOR_RANGES_DIVISOR);
  }

  /** Whether {@link #readFromWhole} gains anything for an object of this size. */
  public boolean isWorthFetchingWhole(long size) {
    return size > SMALL_BYTES && size <= WHOLE_BYTES_MAX && hasRoomFor(size);
  }

  private static Fetch around(String object, int size, int start, int end, boolean inSegments) {
    if (inSegments || size <= SMALL_BYTES) {
      long segmentsEnd = Math.ceilDiv((long) end, SEGMENT_BYTES) * SEGMENT_BYTES;
      return new Fetch(object, start - start % SEGMENT_BYTES, (int) Math.min(size, segmentsEnd));
    }
    return new Fetch(object, end == size ? Math.max(0, start - TAIL_BYTES) : start, end);
  }

  /** Copies a range to the disk, where its readers will check it. */
  public void prefetch(String object, int start, int end) {
    Fetch range = new Fetch(object, start, end);
    fetches.inTurn(
        range, () -> isLocal(object, start, end) || fetch(range, start, new byte[0], _ -> true));
  }

  /** Like {@link #read}, but empty where that would ask the store. */
  public <T> Optional<T> readLocally(
      String object, int offset, int length, Function<Slice, T> check) {
    if (LocalFiles.isLocal(object)) {
      return Optional.of(local.read(object, offset, length, check));
    }
    try {
      return disk.read(object, offset, length).map(Slice::of).map(check);
    } catch (MalformedException _) {
      forget(object);
      return Optional.empty();
    }
  }

  private <T> T fetch(Fetch range, int offset, byte[] into, Function<Slice, T> check) {
    long sweepsBefore = sweeps.get();
    byte[] fetched;
    try {
      fetched = store.getRange(range.object, range.start, range.end - range.start);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read file " + range.object + ": " + e, e);
    }
    requests.increment();
    fetchedBytes.add(fetched.length);
    System.arraycopy(fetched, offset - range.start, into, 0, into.length);
    T result = check.apply(Slice.of(into));
    keepUnlessSwept(range.object, range.start, Slice.of(fetched), sweepsBefore);
    return result;
  }

  /** How many sweeps have begun. */
  long sweeps() {
    return sweeps.get();
  }

  /** A sweep since the fetch began may have been a purge's, after which no copy may appear. */
  void keepUnlessSwept(String object, int start, Slice content, long sweepsBefore) {
    keeping.readLock().lock();
    try {
      if (sweeps.get() == sweepsBefore) {
        keep(object, start, content);
      }
    } finally {
      keeping.readLock().unlock();
    }
  }

  public boolean isLocal(String object, long size) {
    return isLocal(object, 0, size);
  }

  public boolean isLocal(String object, long start, long end) {
    return LocalFiles.isLocal(object) || disk.has(object, start, end);
  }

  public long capacityBytes() {
    return disk.capacityBytes();
  }

  /** See {@link DiskCache#sweep}. */
  public void sweep(Set<String> wanted) {
    keeping.writeLock().lock();
    try {
      sweeps.incrementAndGet();
    } finally {
      keeping.writeLock().unlock();
    }
    disk.sweep(wanted);
  }

  /** Drops the copy on the disk. A local file has no other, so it is lost if it is still held. */
  public void forget(String object) {
    local.onDamaged(object);
    disk.forget(object);
  }

  private void keep(String object, int start, Slice content) {
    for (int done = 0; done < content.length(); done += SEGMENT_BYTES) {
      disk.put(
          object,
          start + done,
          content.slice(done, Math.min(SEGMENT_BYTES, content.length() - done)));
    }
  }
}
