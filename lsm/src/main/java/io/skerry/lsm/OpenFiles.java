package io.skerry.lsm;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.cache.CachedObjects;
import io.skerry.lsm.cache.KeyedLocks;
import io.skerry.lsm.cache.MemoryCache;
import io.skerry.lsm.cache.MemoryCache.Slot;
import io.skerry.lsm.file.FileIndex;
import io.skerry.lsm.file.FileMerge;
import io.skerry.lsm.scan.Source;
import io.skerry.series.ScanGuard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads files through the caches. Every failure is an exception that names the file. */
final class OpenFiles {
  private final CachedObjects objects;
  private final MemoryCache memory;
  private final KeyedLocks loads = new KeyedLocks();
  private final Map<String, Slot<OpenFile>> open = new ConcurrentHashMap<>();

  OpenFiles(CachedObjects objects, MemoryCache memory) {
    this.objects = objects;
    this.memory = memory;
  }

  Source source(FileInfo file, ScanGuard guard) {
    OpenFile cached = cached(open.get(file.name()));
    return (cached != null ? cached : loads.inTurn(file.name(), () -> load(file, guard)))
        .source(guard);
  }

  private static <T> @Nullable T cached(@Nullable Slot<T> slot) {
    return slot == null ? null : slot.get();
  }

  private OpenFile load(FileInfo file, ScanGuard guard) {
    OpenFile cached = cached(open.get(file.name()));
    if (cached != null) {
      return cached;
    }
    guard.check();
    int offset = (int) file.bytes() - file.indexBytes();
    OpenFile loaded =
        new OpenFile(
            file, read(file, offset, file.indexBytes(), true, bytes -> index(file, bytes)));
    Runnable dropEntry = () -> open.computeIfPresent(file.name(), (_, s) -> s.isEmpty() ? null : s);
    Slot<OpenFile> added = memory.add(loaded, loaded.index.heapBytes(), dropEntry);
    Slot<OpenFile> replaced = open.put(file.name(), added);
    if (replaced != null) {
      memory.release(replaced);
    }
    dropEntry.run();
    return loaded;
  }

  /** Reads a whole file for one use, without a place in either cache. */
  FileMerge.Input readWhole(FileInfo file) {
    int size = (int) file.bytes();
    return read(
        file,
        0,
        size,
        false,
        bytes -> {
          FileIndex index = index(file, bytes.slice(size - file.indexBytes(), file.indexBytes()));
          Slice[] pages = new Slice[index.pageCount()];
          for (int page = 0; page < pages.length; page++) {
            pages[page] =
                index.checkPage(page, bytes.slice(index.pageOffset(page), index.pageLength(page)));
          }
          return new FileMerge.Input(index, page -> pages[page]);
        });
  }

  void forget(String name) {
    Slot<OpenFile> slot = open.get(name);
    OpenFile file = cached(slot);
    if (slot != null && file != null) {
      memory.release(slot);
      file.releasePages();
    }
    objects.forget(name);
  }

  private static FileIndex index(FileInfo file, Slice bytes) {
    return FileIndex.decode(bytes, file.indexChecksum(), (int) file.bytes() - file.indexBytes());
  }

  private <T> T read(
      FileInfo file, int offset, int length, boolean keep, Function<Slice, T> check) {
    try {
      return objects.read(file.name(), (int) file.bytes(), offset, length, keep, check);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read file " + file.name() + ": " + e, e);
    } catch (MalformedException e) {
      throw new MalformedException("file " + file.name() + " is damaged: " + e.getMessage());
    }
  }

  private final class OpenFile {
    private final FileInfo info;
    private final FileIndex index;
    private final AtomicReferenceArray<Slot<Slice>> pages;

    OpenFile(FileInfo info, FileIndex index) {
      this.info = info;
      this.index = index;
      pages = new AtomicReferenceArray<>(index.pageCount());
    }

    Source source(ScanGuard guard) {
      return index.source(number -> page(number, guard));
    }

    private Slice page(int number, ScanGuard guard) {
      Slice cached = cached(pages.get(number));
      if (cached != null) {
        return cached;
      }
      Object segment = CachedObjects.segmentAt(info.name(), index.pageOffset(number));
      return loads.inTurn(segment, () -> loadPage(number, guard));
    }

    private Slice loadPage(int number, ScanGuard guard) {
      Slice cached = cached(pages.get(number));
      if (cached != null) {
        return cached;
      }
      guard.check();
      int length = index.pageLength(number);
      Slice page =
          read(
              info,
              index.pageOffset(number),
              length,
              true,
              bytes -> index.checkPage(number, bytes));
      pages.set(number, memory.add(page, length, MemoryCache.NOTHING));
      return page;
    }

    void releasePages() {
      for (int number = 0; number < pages.length(); number++) {
        Slot<Slice> slot = pages.get(number);
        if (slot != null) {
          memory.release(slot);
        }
      }
    }
  }
}
