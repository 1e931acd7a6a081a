package io.skerry.lsm;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import io.skerry.base.env.ObjectStore;
import io.skerry.testkit.SimMetrics;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/** A file store over a store and a disk that tests can reach into, from any thread. */
final class Fixtures {
  final Map<String, byte[]> objects = new ConcurrentSkipListMap<>();
  final Map<String, byte[]> diskFiles = new ConcurrentSkipListMap<>();
  final SimMetrics metrics = new SimMetrics();
  boolean diskFull;

  /** A node that has just started, with empty caches. */
  FileStore start(LsmSettings settings) {
    return new FileStore(new Store(), new LocalDisk(), metrics, settings);
  }

  static BufferSnapshot buffer(Slice... batches) {
    WriteBuffer buffer = new WriteBuffer();
    Arrays.stream(batches).forEach(buffer::append);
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

  long diskBytes() {
    return diskFiles.values().stream().mapToLong(bytes -> bytes.length).sum();
  }

  private static byte[] range(byte[] bytes, long offset, int length) throws EOFException {
    if (offset + length > bytes.length) {
      throw new EOFException("the range is past the end");
    }
    return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
  }

  private final class Store implements ObjectStore {
    @Override
    public void put(String key, Slice content) {
      objects.put(key, content.toArray());
    }

    @Override
    public boolean putIfAbsent(String key, Slice content) {
      return objects.putIfAbsent(key, content.toArray()) == null;
    }

    @Override
    public Optional<byte[]> get(String key) {
      return Optional.ofNullable(objects.get(key));
    }

    @Override
    public byte[] getRange(String key, long offset, int length) throws IOException {
      return range(get(key).orElseThrow(() -> new NoSuchFileException(key)), offset, length);
    }

    @Override
    public List<String> list(String prefix) {
      return objects.keySet().stream().filter(key -> key.startsWith(prefix)).toList();
    }

    @Override
    public void delete(String key) {
      objects.remove(key);
    }
  }

  private final class LocalDisk implements Disk {
    @Override
    public DiskFile open(String name) {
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
      return diskFull ? 0 : Long.MAX_VALUE;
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
      System.arraycopy(range(content, position, length), 0, into, offset, length);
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
