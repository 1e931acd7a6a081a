package io.skerry.lsm;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.cache.CachedObjects;
import io.skerry.lsm.cache.KeyedLocks;
import io.skerry.lsm.cache.MemoryCache;
import io.skerry.lsm.cache.MemoryCache.Slot;
import io.skerry.lsm.file.FileIndex;
import io.skerry.lsm.file.FileMerge;
import io.skerry.lsm.file.PageSource;
import io.skerry.lsm.migration.OldFileIndexes;
import io.skerry.lsm.scan.Source;
import io.skerry.series.ScanGuard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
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
        new OpenFile(file, read(file, offset, file.indexBytes(), bytes -> index(file, bytes)));
    Runnable dropEntry = () -> open.computeIfPresent(file.name(), (_, s) -> s.isEmpty() ? null : s);
    Slot<OpenFile> added = memory.add(loaded, loaded.index.heapBytes(), dropEntry);
    Slot<OpenFile> replaced = open.put(file.name(), added);
    if (replaced != null) {
      memory.release(replaced);
    }
    dropEntry.run();
    return loaded;
  }

  FileMerge.Input mergeInput(FileInfo file) {
    OpenFile opened = load(file, ScanGuard.NONE);
    return new FileMerge.Input(opened.index, opened.pages(ScanGuard.NONE));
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

  static FileIndex index(FileInfo file, Slice bytes) {
    return FileIndex.decode(
        bytes,
        OldFileIndexes::decodeAnyVersion,
        file.indexChecksum(),
        (int) file.bytes() - file.indexBytes());
  }

  private <T> T read(FileInfo file, int offset, int length, Function<Slice, T> check) {
    try {
      return objects.read(file.name(), (int) file.bytes(), offset, length, check);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read file " + file.name() + ": " + e, e);
    } catch (MalformedException e) {
      throw damaged(file, String.valueOf(e.getMessage()));
    }
  }

  private static MalformedException damaged(FileInfo file, String how) {
    return new MalformedException("file " + file.name() + " is damaged: " + how);
  }

  private final class OpenFile {
    private final FileInfo info;
    private final FileIndex index;
    private final AtomicReferenceArray<Slot<Slice>> pages;
    private final Map<Integer, OversizedPage> oversized = new ConcurrentHashMap<>();

    OpenFile(FileInfo info, FileIndex index) {
      this.info = info;
      this.index = index;
      pages = new AtomicReferenceArray<>(index.pageCount());
    }

    Source source(ScanGuard guard) {
      return index.source(pages(guard));
    }

    PageSource pages(ScanGuard guard) {
      return new PageSource() {
        @Override
        public Slice page(int number) {
          return OpenFile.this.page(number, guard);
        }

        @Override
        public Slice range(int number, int offset, int length) {
          OversizedPage.Reader reader =
              (from, count, check) -> {
                guard.check();
                return read(info, index.pageOffset(number) + from, count, check);
              };
          OversizedPage page = oversized.get(number);
          if (page == null) {
            page = openOversized(number, reader);
            oversized.put(number, page);
          }
          return page.range(offset, length, reader);
        }
      };
    }

    /** The damage may be in the local copy alone, so a second try goes to the store. */
    private OversizedPage openOversized(int number, OversizedPage.Reader reader) {
      for (int tries = 0; tries < 2; tries++) {
        Optional<OversizedPage> page =
            OversizedPage.open(index.pageLength(number), index.pageChecksum(number), reader);
        if (page.isPresent()) {
          return page.get();
        }
        objects.forget(info.name());
      }
      throw damaged(info, "the checksum of page " + number + " does not match");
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
          read(info, index.pageOffset(number), length, bytes -> index.checkPage(number, bytes));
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
