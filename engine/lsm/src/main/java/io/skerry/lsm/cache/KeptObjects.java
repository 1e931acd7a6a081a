package io.skerry.lsm.cache;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Copies in the disk cache of the objects that it takes to open a region, for when the store is
 * away or crowded. At other times a reader asks the store first, so that an object which the store
 * has lost is noticed at once. They are swept and evicted as files are. Calls block.
 *
 * <p>A copy begins with its length and checksum, since nothing else knows those.
 */
public final class KeptObjects {
  /** A copy or a file that a cache has whole. */
  public record Cached(String key, int bytes) {
    public int pieceEnd(int offset) {
      return (int) Math.min(bytes, (long) offset + CachedObjects.SEGMENT_BYTES);
    }
  }

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final ObjectStore store;
  private final CachedObjects cache;
  private final DiskCache disk;

  public KeptObjects(ObjectStore store, CachedObjects cache, DiskCache disk) {
    this.store = store;
    this.cache = cache;
    this.disk = disk;
  }

  /** The store, for objects that never change. What is put or got through this is kept. */
  public ObjectStore keeping() {
    return new WholeObjects() {
      @Override
      public void put(String key, Slice content) throws IOException {
        long sweeps = cache.sweeps();
        store.put(key, content);
        keep(key, content, sweeps);
      }

      @Override
      public Map<String, byte[]> getAll(Collection<String> keys) throws IOException {
        long sweeps = cache.sweeps();
        Map<String, byte[]> found = store.getAll(keys);
        for (String key : keys) {
          byte[] content = found.get(key);
          if (content != null) {
            keep(key, Slice.of(content), sweeps);
          }
        }
        return found;
      }

      @Override
      public Optional<byte[]> get(String key) throws IOException {
        long sweeps = cache.sweeps();
        Optional<byte[]> found = store.get(key);
        found.ifPresent(content -> keep(key, Slice.of(content), sweeps));
        return found;
      }
    };
  }

  /** The copies alone. One that is missing or damaged fails, and says nothing about the store. */
  public ObjectStore copies() {
    return new WholeObjects() {
      @Override
      public Optional<byte[]> get(String key) throws IOException {
        return Optional.of(read(key).orElseThrow(() -> new IOException("no copy of " + key)));
      }
    };
  }

  /** Saves these copies from eviction for a while, and then fetches those that are missing. */
  public void renew(Collection<String> keys) throws IOException {
    for (String key : keys.stream().filter(key -> !touch(key)).toList()) {
      if (fits(HEADER_BYTES)) {
        var _ = keeping().get(key);
      }
    }
  }

  /** Those of some copies that are whole, as another node's cache would hold them. */
  public List<Cached> describe(List<String> keys) {
    return keys.stream()
        .flatMap(
            key ->
                header(key).stream()
                    .map(header -> new Cached(key, HEADER_BYTES + Bytes.getInt(header, 0))))
        .toList();
  }

  public boolean has(Cached object, int offset) {
    return disk.has(object.key, offset, object.pieceEnd(offset));
  }

  /** The bytes from an offset on, unchecked, as many as go in one message. */
  public Optional<byte[]> readPiece(Cached object, int offset) {
    return disk.read(object.key, offset, object.pieceEnd(offset) - offset);
  }

  /** For {@link #keepPiece}, from before the piece is asked for. This does not block. */
  public long sweeps() {
    return cache.sweeps();
  }

  /** Keeps what another node has read. Readers check it, as they do all that the cache has. */
  public void keepPiece(Cached object, int offset, Slice piece, long sweepsBefore) {
    cache.keepUnlessSwept(object.key, offset, piece, sweepsBefore);
  }

  /** Whether an object of this size would be kept. */
  public boolean fits(long bytes) {
    return cache.hasRoomFor(bytes);
  }

  private void keep(String key, Slice content, long sweepsBefore) {
    if (!fits(content.length())) {
      return;
    }
    ByteWriter copy = new ByteWriter(HEADER_BYTES + content.length());
    copy.writeInt(content.length());
    copy.writeInt(Bytes.crc32c(content.array(), content.offset(), content.length()));
    copy.write(content);
    cache.keepUnlessSwept(key, 0, copy.slice(), sweepsBefore);
  }

  /** A copy, if it is here and sound. */
  public Optional<byte[]> read(String key) {
    Optional<byte[]> content =
        header(key)
            .flatMap(
                header ->
                    disk.read(key, HEADER_BYTES, Bytes.getInt(header, 0))
                        .filter(
                            bytes ->
                                Bytes.crc32c(bytes, 0, bytes.length)
                                    == Bytes.getInt(header, Integer.BYTES)));
    if (content.isEmpty()) {
      disk.forget(key);
    }
    return content;
  }

  private boolean touch(String key) {
    int length = header(key).map(header -> Bytes.getInt(header, 0)).orElse(0);
    for (int at = CachedObjects.SEGMENT_BYTES;
        at < HEADER_BYTES + length;
        at += CachedObjects.SEGMENT_BYTES) {
      var _ = disk.read(key, at, 1);
    }
    return length > 0;
  }

  /** Empty unless all that it describes is here. */
  private Optional<byte[]> header(String key) {
    return disk.read(key, 0, HEADER_BYTES)
        .filter(header -> Bytes.getInt(header, 0) > 0)
        .filter(header -> disk.has(key, 0, (long) HEADER_BYTES + Bytes.getInt(header, 0)));
  }

  /** A store of which a region's loaders use no more. */
  private abstract static class WholeObjects implements ObjectStore {
    @Override
    public void put(String key, Slice content) throws IOException {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean putIfAbsent(String key, Slice content) {
      throw new UnsupportedOperationException();
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<String> list(String prefix) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void delete(String key) {
      throw new UnsupportedOperationException();
    }
  }
}
