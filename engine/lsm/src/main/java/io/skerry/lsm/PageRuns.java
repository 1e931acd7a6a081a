package io.skerry.lsm;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.cache.CachedObjects;
import io.skerry.lsm.file.FileIndex;
import io.skerry.series.ScanGuard;
import java.util.BitSet;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads several pages at once from the disk cache, for one scan that goes through a file's chunks
 * in order. They bypass the memory cache, where they would push out what small reads need.
 */
final class PageRuns {
  private static final int RUN_BYTES = 128 << 10;

  /**
   * For pages that are sure to be read. Waking the disk's thread costs more than a smaller read.
   */
  static final int EXPECTED_RUN_BYTES = 448 << 10;

  /** Fewer in a row are left to the memory cache. */
  private static final int EXPECTED_PAGES_MIN = 4;

  private static final int MISSES_BEFORE_RUN = 2;

  /** A scan that passes over fewer pages still goes in order. */
  private static final int STRIDE_MAX = 3;

  private record Run(int firstPage, int endPage, Slice bytes) {
    Slice page(FileIndex index, int number) {
      return bytes.slice(
          index.pageOffset(number) - index.pageOffset(firstPage), index.pageLength(number));
    }
  }

  private final CachedObjects objects;
  private final String file;
  private final FileIndex index;
  private final ScanGuard guard;
  private final BitSet expected;

  /** Null unless the guard has been asked for its memory. Any thread may let it go. */
  private volatile @Nullable Run run;

  /** Whether the scan has been short of memory. */
  private volatile boolean wasLetGo;

  private int heldBytes;
  private int lastPage = -1;
  private int missesInOrder;

  /** The scan will read the {@code expected} pages. Of others, it is a guess. */
  PageRuns(CachedObjects objects, String file, FileIndex index, BitSet expected, ScanGuard guard) {
    this.expected = expected;
    this.objects = objects;
    this.file = file;
    this.index = index;
    this.guard = guard;
  }

  /** A checked page that is not in the memory cache, or null if it is to be read by itself. */
  @Nullable Slice page(int number) {
    Run held = run;
    if (held == null || number < held.firstPage || number >= held.endPage) {
      held = index.holdsSmallChunks(number) ? startRun(number) : null;
    }
    return held == null ? null : held.page(index, number);
  }

  private @Nullable Run startRun(int first) {
    int expectedEnd = wasLetGo ? first : expected.nextClearBit(first);
    if (expectedEnd - first >= EXPECTED_PAGES_MIN) {
      int bytes = index.pageOffset(expectedEnd) - index.pageOffset(first);
      return read(first, Math.min(bytes, EXPECTED_RUN_BYTES));
    }
    return goesInOrder(first) ? read(first, RUN_BYTES) : null;
  }

  private boolean goesInOrder(int number) {
    missesInOrder = number > lastPage && number - lastPage <= STRIDE_MAX ? missesInOrder + 1 : 1;
    lastPage = number;
    return missesInOrder > MISSES_BEFORE_RUN;
  }

  private @Nullable Run read(int first, int bytesMax) {
    int end = endOfRun(first, bytesMax);
    if (end - first < 2) {
      return null;
    }
    guard.check();
    Run read = readLocally(objects, file, index, first, end);
    if (read != null) {
      int before = run == null ? 0 : heldBytes;
      if (bytesMax > before) {
        guard.hold((long) bytesMax - before, 0, this::letGo);
        heldBytes = bytesMax;
      }
      run = read;
      lastPage = end - 1;
    }
    return read;
  }

  private void letGo() {
    wasLetGo = true;
    run = null;
  }

  private int endOfRun(int first, int bytesMax) {
    int end = first;
    while (index.holdsSmallChunks(end)
        && index.pageOffset(end + 1) - index.pageOffset(first) <= bytesMax) {
      end++;
    }
    return objects.isLocal(file, index.pageOffset(first), index.pageOffset(end)) ? end : first;
  }

  /** Hands on some checked pages, if the disk has them all. They share an array. */
  static void readLocally(
      CachedObjects objects,
      String file,
      FileIndex index,
      int first,
      int end,
      ObjIntConsumer<Slice> pages) {
    Run read = readLocally(objects, file, index, first, end);
    for (int number = first; read != null && number < end; number++) {
      pages.accept(read.page(index, number), number);
    }
  }

  /** The cache drops a copy whose check throws {@link MalformedException}. */
  private static @Nullable Run readLocally(
      CachedObjects objects, String file, FileIndex index, int first, int end) {
    int start = index.pageOffset(first);
    return objects
        .readLocally(
            file,
            start,
            index.pageOffset(end) - start,
            bytes -> {
              var read = new Run(first, end, bytes);
              for (int number = first; number < end; number++) {
                index.checkPage(number, read.page(index, number));
              }
              return read;
            })
        .orElse(null);
  }
}
