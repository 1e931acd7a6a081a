package io.skerry.log.store;

import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Opens files whose unreadable pages read as zeros, which checksums then find, and remembers where
 * those are. Calls block.
 */
final class BadSectors implements DiskRead.Opener {
  private static final int PAGE_BYTES = 4 << 10;

  /** Each failed read can take seconds, and a disk with more bad pages than this is failing. */
  private static final int MOST_PAGES = 64;

  private final Disk disk;
  private final int pageBytes;
  private final Map<String, NavigableSet<Long>> pagesByFile = new TreeMap<>();
  private int pages;

  BadSectors(Disk disk, LogSettings settings) {
    this.disk = disk;
    pageBytes = Math.min(PAGE_BYTES, settings.chunkBytes());
  }

  Set<String> files() {
    return pagesByFile.keySet();
  }

  /** Where the file's last unreadable page ends; 0 if it has none. */
  long endOfLastIn(String name) {
    NavigableSet<Long> found = pagesByFile.get(name);
    return found == null ? 0 : (found.last() + 1) * pageBytes;
  }

  @Override
  public DiskFile open(String name) throws IOException {
    return new Patched(name, disk.open(name));
  }

  private final class Patched implements DiskFile {
    private final String name;
    private final DiskFile file;

    Patched(String name, DiskFile file) {
      this.name = name;
      this.file = file;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) throws IOException {
      try {
        file.read(position, into, offset, length);
      } catch (EOFException tooShort) {
        throw tooShort;
      } catch (IOException somewhere) {
        for (int done = 0; done < length; ) {
          int step = (int) Math.min(length - done, pageBytes - (position + done) % pageBytes);
          readInPage(position + done, into, offset + done, step);
          done += step;
        }
      }
    }

    private void readInPage(long position, byte[] into, int offset, int length) throws IOException {
      try {
        file.read(position, into, offset, length);
      } catch (IOException unreadable) {
        if (pagesByFile.computeIfAbsent(name, _ -> new TreeSet<>()).add(position / pageBytes)
            && ++pages > MOST_PAGES) {
          throw unreadable;
        }
        Arrays.fill(into, offset, offset + length, (byte) 0);
      }
    }

    @Override
    public long size() throws IOException {
      return file.size();
    }

    @Override
    public void write(long position, byte[] from, int offset, int length) {
      throw new UnsupportedOperationException("a load only reads");
    }

    @Override
    public void truncate(long size) {
      throw new UnsupportedOperationException("a load only reads");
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
