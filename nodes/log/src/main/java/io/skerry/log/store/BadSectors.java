package io.skerry.log.store;

import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens files for a start. What the disk cannot read comes back as zeros, which fail their checksum
 * as any other damage does. Calls block.
 */
final class BadSectors {
  private static final Logger LOG = LoggerFactory.getLogger(BadSectors.class);

  /** The kernel reads whole pages. */
  private static final int PAGE_BYTES = 4096;

  private final Disk disk;

  /** By file, the first error. */
  private final Map<String, String> errors = new LinkedHashMap<>();

  private boolean anyRead;

  BadSectors(Disk disk) {
    this.disk = disk;
  }

  DiskFile open(String name) throws IOException {
    return new Patched(name, disk.open(name));
  }

  boolean foundIn(StoredFile file) {
    return errors.containsKey(file.name());
  }

  /** A disk that reads nothing at all may only be detached, and its log must not be given up. */
  void requireAnyRead() throws IOException {
    if (!anyRead && !errors.isEmpty()) {
      throw new IOException(
          "the disk reads nothing: %s. Mend it, or start on an empty directory".formatted(errors));
    }
  }

  private final class Patched implements DiskFile {
    private final String name;
    private final DiskFile file;

    Patched(String name, DiskFile file) {
      this.name = name;
      this.file = file;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      try {
        file.read(position, into, offset, length);
        anyRead = true;
      } catch (IOException _) {
        for (int done = 0; done < length; ) {
          int piece = (int) Math.min(length - done, PAGE_BYTES - (position + done) % PAGE_BYTES);
          readPage(position + done, into, offset + done, piece);
          done += piece;
        }
      }
    }

    private void readPage(long position, byte[] into, int offset, int length) {
      try {
        file.read(position, into, offset, length);
        anyRead = true;
      } catch (IOException failure) {
        Arrays.fill(into, offset, offset + length, (byte) 0);
        if (errors.putIfAbsent(name, failure.toString()) == null) {
          LOG.warn("cannot read {} at byte {}: {}", name, position, failure.toString());
        }
      }
    }

    @Override
    public long size() throws IOException {
      return file.size();
    }

    @Override
    public void write(long position, byte[] from, int offset, int length) throws IOException {
      file.write(position, from, offset, length);
    }

    @Override
    public void truncate(long size) throws IOException {
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
