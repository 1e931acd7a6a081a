package io.skerry.lsm.file;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.ChunkLimit;
import io.skerry.lsm.scan.Source;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.series.LabelSink;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A file's decoded index: where its pages, tables and blocks are. Immutable. */
public final class FileIndex {
  /** No page of chunks within the {@link ChunkLimit} is this large. */
  private static final int OVERSIZED_PAGE_BYTES = 1 << 20;

  /** The objects of a metric that is listed in the index, without its name and its blocks. */
  static final int HEAP_PER_METRIC = 128;

  /** The objects of a listed label name. */
  static final int HEAP_PER_NAME = 64;

  /** So much is kept of the name that a section starts at. The section has the rest. */
  static final int SECTION_NAME_BYTES = 64;

  private static final int HEAP_PER_SECTION = 96 + SECTION_NAME_BYTES;

  /** A metric of a file that lists them in its index. */
  record Metric(Slice name, Blocks blocks) {
    static final Comparator<Metric> BY_NAME = Comparator.comparing(Metric::name, Slice::compare);
  }

  private final int[] pageOffsets;
  private final int[] pageChecksums;
  private final StoredIndex.Keys keys;
  private final StoredIndex.Runs runs;
  private final List<Metric> metrics = new ArrayList<>();
  private final List<StoredIndex.Section> sections;
  private final int chunksEndOffset;
  private final long heapBytes;

  /**
   * Throws {@link MalformedException} unless the bytes are the index with this checksum, of a file
   * whose pages end at {@code indexOffset}.
   */
  public static FileIndex decode(
      Slice bytes, Function<Slice, StoredIndex> format, int expectedChecksum, int indexOffset) {
    StoredIndex stored = format.apply(bytes);
    if (checksumOf(bytes) != expectedChecksum) {
      throw new MalformedException("it is not the file that the manifest describes");
    }
    try {
      return new FileIndex(stored, bytes.length(), indexOffset);
    } catch (IndexOutOfBoundsException | ArithmeticException e) {
      throw new MalformedException("its index contradicts itself: " + e.getMessage());
    }
  }

  /** The checksum that ends a stored index. */
  static int checksumOf(Slice index) {
    return Bytes.getInt(index.array(), index.end() - Integer.BYTES);
  }

  private FileIndex(StoredIndex stored, int storedBytes, int indexOffset) {
    pageChecksums = stored.pageChecksums();
    pageOffsets = new int[stored.pageLengths().length + 1];
    pageOffsets[0] = StoredIndex.FIRST_PAGE_OFFSET;
    for (int page = 0; page < stored.pageLengths().length; page++) {
      pageOffsets[page + 1] = pageOffsets[page] + stored.pageLengths()[page];
      if (pageOffsets[page + 1] <= pageOffsets[page]) {
        throw new MalformedException("page " + page + " has no valid length");
      }
    }
    keys = detached(stored.keys());
    runs = stored.runs();
    if (!keys.keys().isWhole()
        || !keys.terms().isWhole()
        || !keys.postings().isWhole()
        || keys.postings().count() != keys.terms().count()
        || !TimeRuns.isValid(runs)) {
      throw new MalformedException("a table has the wrong shape");
    }
    int offset = StoredIndex.FIRST_PAGE_OFFSET;
    // The metrics' names are slices, which keep the stored index alive. The sections' are copied.
    long sectionNameBytes =
        stored.sections().stream().mapToLong(each -> each.firstName().length()).sum();
    long bytes =
        512
            + 2L * (storedBytes - sectionNameBytes)
            + 12L * pageOffsets.length
            + (long) HEAP_PER_NAME * keys.names().size();
    for (StoredIndex.Metric metric : stored.metrics()) {
      Blocks blocks = checked(metric.blocks(), offset);
      metrics.add(new Metric(metric.name(), blocks));
      offset = blocks.endOffset();
      bytes += HEAP_PER_METRIC + blocks.heapBytes();
    }
    metrics.sort(Metric.BY_NAME);
    sections = stored.sections().stream().map(FileIndex::shortened).toList();
    bytes += (long) HEAP_PER_SECTION * sections.size();
    offset = sections.isEmpty() ? offset : sections.getFirst().offset();

    if (offset > indexOffset
        || indexOffset != pageOffsets[pageCount()]
        || pageChecksums.length != pageCount()) {
      throw new MalformedException("the pages do not fill the file");
    }
    chunksEndOffset = offset;
    heapBytes = bytes;
  }

  private static StoredIndex.Keys detached(StoredIndex.Keys keys) {
    List<StoredIndex.Name> names =
        keys.names().stream()
            .map(
                name ->
                    new StoredIndex.Name(
                        Slice.of(name.text().toArray()), name.leading(), name.inner()))
            .toList();
    return new StoredIndex.Keys(names, keys.keys(), keys.terms(), keys.postings());
  }

  private static StoredIndex.Section shortened(StoredIndex.Section section) {
    return new StoredIndex.Section(
        Slice.of(startOf(section.firstName()).toArray()), section.offset(), section.length());
  }

  /** As much of a name as is kept for a section. */
  static Slice startOf(Slice name) {
    return name.slice(0, Math.min(name.length(), SECTION_NAME_BYTES));
  }

  /** Decodes the directory of the metric whose blocks start at this offset. */
  Blocks checked(Slice directory, int offset) {
    try {
      Blocks blocks = new Blocks(directory, offset);
      for (int block = 0; block < blocks.count(); block++) {
        checkChunk(blocks.firstKey(block), blocks.firstRun(block));
      }
      return blocks;
    } catch (IndexOutOfBoundsException | ArithmeticException e) {
      throw new MalformedException("a metric's blocks contradict each other: " + e.getMessage());
    }
  }

  public long heapBytes() {
    return heapBytes;
  }

  public int pageCount() {
    return pageOffsets.length - 1;
  }

  public int pageOffset(int page) {
    return pageOffsets[page];
  }

  public int pageLength(int page) {
    return pageOffsets[page + 1] - pageOffsets[page];
  }

  public int pageChecksum(int page) {
    return pageChecksums[page];
  }

  /**
   * Whether a page must never be held whole. Before version 4 a chunk had 256 points whatever their
   * size, so a page can have 64 MiB of strings, and a read or merge uses a page of every file.
   */
  public boolean isOversized(int page) {
    return pageLength(page) > OVERSIZED_PAGE_BYTES && pageOffsets[page + 1] <= chunksEndOffset;
  }

  /** Whether there is such a page, with chunks alone, and it is not {@link #isOversized}. */
  public boolean holdsSmallChunks(int page) {
    return page < pageCount() && pageOffsets[page + 1] <= chunksEndOffset && !isOversized(page);
  }

  /** Returns the bytes if they are this page's, or throws {@link MalformedException}. */
  public Slice checkPage(int page, Slice bytes) {
    if (Bytes.crc32c(bytes.array(), bytes.offset(), bytes.length()) != pageChecksums[page]) {
      throw new MalformedException("the checksum of page " + page + " does not match");
    }
    return bytes;
  }

  /** The file as scans see it. */
  public Source source(PageSource pages) {
    return new Source() {
      @Override
      public Optional<SourceScan> scan(Selection selection, ScanGuard guard) {
        return FileScan.open(
            () ->
                new FileScan.Opened(
                    FileIndex.this, pages, false, 0, _ -> null, MetricExtent.Cache.NONE),
            selection,
            guard);
      }

      @Override
      public void metrics(ScanGuard guard, LabelSink names) {
        MetricCursor all = MetricCursor.of(FileIndex.this, pages);
        while (all.next() && names.accept(all.name())) {
          guard.check();
        }
      }

      @Override
      public void labelNames(ScanGuard guard, LabelSink names) {
        new KeyIndex(FileIndex.this, pages).names(guard, names);
      }

      @Override
      public void labelValues(byte[] name, ScanGuard guard, LabelSink values) {
        new KeyIndex(FileIndex.this, pages).values(name, guard, values);
      }
    };
  }

  int chunksEndOffset() {
    return chunksEndOffset;
  }

  public int keyCount() {
    return keys.keys().count();
  }

  void checkChunk(int key, int run) {
    if (key < 0 || key >= keyCount() || run < 0 || run >= runs.count()) {
      throw new MalformedException("a chunk has no key or no times");
    }
  }

  int pageAt(long offset) {
    if (offset < pageOffsets[0] || offset >= pageOffsets[pageCount()]) {
      throw new MalformedException("offset " + offset + " is in no page");
    }
    int found = Arrays.binarySearch(pageOffsets, (int) offset);
    return found >= 0 ? found : -found - 2;
  }

  StoredIndex.Keys keys() {
    return keys;
  }

  StoredIndex.Runs runs() {
    return runs;
  }

  /** In order of name. Empty if there are {@link #sections}. */
  List<Metric> metrics() {
    return metrics;
  }

  List<StoredIndex.Section> sections() {
    return sections;
  }
}
