package io.skerry.lsm.cache;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.ObjectStore;
import io.skerry.lsm.cache.DiskCache.Segment;
import java.io.IOException;
import java.util.function.Function;

/** Immutable objects in the store, read through the disk cache. Calls block. */
public final class CachedObjects {
  /** A request to S3 costs about the same for any size up to this. */
  private static final int SEGMENT_BYTES = 1 << 20;

  private final ObjectStore store;
  private final DiskCache disk;
  private final Metrics.Counter requests;
  private final Metrics.Counter fetchedBytes;

  public CachedObjects(ObjectStore store, DiskCache disk, Metrics metrics) {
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
   * MalformedException} for a local copy, the store is asked instead.
   */
  public <T> T read(String object, int size, int offset, int length, Function<Slice, T> check)
      throws IOException {
    byte[] bytes = new byte[length];
    if (readLocally(object, offset, bytes)) {
      try {
        return check.apply(Slice.of(bytes));
      } catch (MalformedException _) {
        forget(object);
      }
    }
    int start = offset - offset % SEGMENT_BYTES;
    int end =
        (int) Math.min(size, Math.ceilDiv((long) offset + length, SEGMENT_BYTES) * SEGMENT_BYTES);
    byte[] fetched = store.getRange(object, start, end - start);
    requests.increment();
    fetchedBytes.add(fetched.length);
    System.arraycopy(fetched, offset - start, bytes, 0, length);
    T result = check.apply(Slice.of(bytes));
    keep(object, start, Slice.of(fetched));
    return result;
  }

  /** The segment that holds a byte of an object. */
  public static Segment segmentAt(String object, int offset) {
    return new Segment(object, offset / SEGMENT_BYTES);
  }

  public void forget(String object) {
    for (int number = disk.segmentsEnd() - 1; number >= 0; number--) {
      disk.remove(new Segment(object, number));
    }
  }

  private boolean readLocally(String object, int offset, byte[] into) {
    int done = 0;
    while (done < into.length) {
      int position = (offset + done) % SEGMENT_BYTES;
      int length = Math.min(into.length - done, SEGMENT_BYTES - position);
      Segment segment = segmentAt(object, offset + done);
      if (!disk.read(segment, position, into, done, length)) {
        return false;
      }
      done += length;
    }
    return true;
  }

  private void keep(String object, int start, Slice content) {
    for (int done = 0; done < content.length(); done += SEGMENT_BYTES) {
      disk.put(
          segmentAt(object, start + done),
          content.slice(done, Math.min(SEGMENT_BYTES, content.length() - done)));
    }
  }
}
