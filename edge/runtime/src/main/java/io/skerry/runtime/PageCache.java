package io.skerry.runtime;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.FileStore;
import java.nio.file.Path;
import java.util.Set;

/**
 * Reads what Linux holds of a file in memory, by calls that fail where they would wait for the
 * device. A caller that must outlive a hung disk then needs no other thread for such a read. It
 * takes Linux 6.5, and finds nothing elsewhere. See journal/reads-from-the-page-cache.md.
 */
public final class PageCache {
  /** On others, such as NFS and FUSE, even opening a known file asks a server. */
  private static final Set<String> LOCAL_FILE_SYSTEMS = Set.of("ext4", "xfs", "btrfs");

  /** Where pages are larger, too few seem to be cached, which is only slower. */
  private static final int PAGE_BYTES = 4096;

  private static final int AT_FDCWD = -100;
  private static final int O_NONBLOCK = 0x800;
  private static final int O_NOATIME = 0x40000;
  private static final int O_CLOEXEC = 0x80000;
  private static final int RESOLVE_CACHED = 0x20;
  private static final int RWF_NOWAIT = 8;

  // A thread's memory holds a call's struct, the one that it gets back, and a path or the bytes.
  private static final int RESULT_AT = 32;
  private static final int BYTES_AT = 128;
  private static final int BYTES_MAX = 64 << 10;
  private static final ThreadLocal<MemorySegment> MEMORY =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(BYTES_AT + BYTES_MAX, Long.BYTES));

  private PageCache() {}

  /** Whether files on this volume may be given to {@link #read}. */
  public static boolean serves(FileStore volume) {
    return Syscall.AVAILABLE && LOCAL_FILE_SYSTEMS.contains(volume.type());
  }

  /** Returns whether it filled all of {@code into}. */
  public static boolean read(Path path, long position, Slice into) {
    MemorySegment memory = MEMORY.get();
    long file = open(path, memory);
    if (file < 0) {
      return false;
    }
    try {
      return isCached(file, position, into.length(), memory) && copy(file, position, into, memory);
    } finally {
      Syscall.CLOSE.attempt(file, 0, 0);
    }
  }

  /** Noting the time of access would wait for the file system's journal. */
  private static long open(Path path, MemorySegment memory) {
    memory.setString(BYTES_AT, path.toString(), UTF_8);
    long how = struct(memory, O_NONBLOCK | O_NOATIME | O_CLOEXEC, 0, RESOLVE_CACHED);
    return Syscall.OPENAT2.call(AT_FDCWD, memory.address() + BYTES_AT, how, 3 * Long.BYTES);
  }

  /** A read that misses does not wait for its pages, but may wait to ask the device for them. */
  private static boolean isCached(long file, long position, int length, MemorySegment memory) {
    long range = struct(memory, position, length, 0);
    long pages = Math.ceilDiv(position + length, PAGE_BYTES) - position / PAGE_BYTES;
    return Syscall.CACHESTAT.call(file, range, memory.address() + RESULT_AT, 0) == 0
        && memory.get(JAVA_LONG, RESULT_AT) >= pages;
  }

  private static boolean copy(long file, long position, Slice into, MemorySegment memory) {
    for (int done = 0; done < into.length(); done += BYTES_MAX) {
      int length = Math.min(BYTES_MAX, into.length() - done);
      long vector = struct(memory, memory.address() + BYTES_AT, length, 0);
      if (Syscall.PREADV2.call(file, vector, 1, position + done, 0, RWF_NOWAIT) != length) {
        return false;
      }
      MemorySegment.copy(memory, JAVA_BYTE, BYTES_AT, into.array(), into.offset() + done, length);
    }
    return true;
  }

  private static long struct(MemorySegment memory, long first, long second, long third) {
    memory.setAtIndex(JAVA_LONG, 0, first);
    memory.setAtIndex(JAVA_LONG, 1, second);
    memory.setAtIndex(JAVA_LONG, 2, third);
    return memory.address();
  }
}
