package io.skerry.lsm;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import io.skerry.testkit.SimMetrics;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;

/** A file store over a store and a disk that tests can reach into. */
final class Fixtures {
  final SimStore objects = new SimWorld(1, SimWorld.spec(1, 1, 3)).store();
  final Map<String, byte[]> diskFiles = new ConcurrentSkipListMap<>();
  final SimMetrics metrics = new SimMetrics();
  boolean diskFull;
  long diskCapacity = Long.MAX_VALUE;
  final AtomicInteger diskOpens = new AtomicInteger();
  long nanosPerByte;
  long wallMillis = 1_800_000_000_000L;

  /** A node that has just started, with empty caches. */
  FileStore start(LsmSettings settings) {
    return new FileStore(
        objects, new LocalDisk(), metrics, settings, this::uploadNanos, () -> wallMillis);
  }

  /** A clock that moves only as objects are stored. */
  private long uploadNanos() {
    return nanosPerByte == 0
        ? 0
        : nanosPerByte
            * objects.list("").stream()
                .mapToLong(key -> objects.get(key).orElseThrow().length)
                .sum();
  }

  static BufferSnapshot buffer(Slice... batches) {
    WriteBuffer buffer = new WriteBuffer();
    Arrays.stream(batches).forEach(new BufferFeed(buffer)::append);
    return buffer.freeze();
  }

  /** Runs a compaction to its end. The outputs' names start with {@code name}. */
  static List<FileInfo> merge(FileStore store, Compaction plan, String name) throws IOException {
    Merge merge = store.merge(plan);
    for (int step = 0; !merge.isDone(); step++) {
      merge.writeNext(name + "-" + step);
    }
    return merge.outputs();
  }

  Disk disk() {
    return new LocalDisk();
  }

  long diskBytes() {
    return diskFiles.values().stream().mapToLong(bytes -> bytes.length).sum();
  }

  private final class LocalDisk implements Disk {
    @Override
    public DiskFile open(String name) {
      diskOpens.incrementAndGet();
      return new LocalFile(name, diskFiles.computeIfAbsent(name, _ -> new byte[0]));
    }

    @Override
    public List<String> list() {
      return List.copyOf(diskFiles.keySet());
    }

    @Override
    public void rename(String from, String to) {
      diskFiles.put(to, diskFiles.remove(from));
    }

    @Override
    public void delete(String name) {
      diskFiles.remove(name);
    }

    @Override
    public void syncDirectory() {}

    @Override
    public long freeBytes() {
      return diskFull ? 0 : diskCapacity - diskBytes();
    }
  }

  private final class LocalFile implements DiskFile {
    private final String name;
    private byte[] content;

    LocalFile(String name, byte[] content) {
      this.name = name;
      this.content = content;
    }

    @Override
    public long size() {
      return content.length;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) throws IOException {
      if (position + length > content.length) {
        throw new EOFException("the range is past the end");
      }
      System.arraycopy(content, (int) position, into, offset, length);
    }

    @Override
    public void write(long position, byte[] from, int offset, int length) throws IOException {
      if (diskFull) {
        throw new IOException("no space left");
      }
      truncate(Math.max(content.length, position + length));
      System.arraycopy(from, offset, content, (int) position, length);
    }

    @Override
    public void truncate(long size) {
      content = Arrays.copyOf(content, (int) size);
      diskFiles.put(name, content);
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
