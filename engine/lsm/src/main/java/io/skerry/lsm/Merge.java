package io.skerry.lsm;

import io.skerry.lsm.FileInfo.Span;
import io.skerry.lsm.cache.CachedObjects;
import io.skerry.lsm.cache.MemoryCache;
import io.skerry.lsm.coding.ChunkEncoder;
import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.file.FileMerge;
import io.skerry.lsm.migration.Overwritten;
import io.skerry.lsm.scan.ErasingSource;
import io.skerry.lsm.scan.Source;
import io.skerry.series.retention.Erasure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A compaction at work, one output file a step. For one thread at a time, until a step fails. */
public final class Merge {
  /** Stores one of the outputs. */
  @FunctionalInterface
  interface Sink {
    void store(String name, FileImage image) throws IOException;
  }

  /** This fraction of the heap is a cache of its own, so that it evicts nothing that reads use. */
  private static final int CACHE_DIVISOR = 8;

  /** An erasure rewrites each settled file that holds the series, so these are kept small. */
  private static final long SETTLED_FILE_BYTES_MAX = 32 << 20;

  private static final Span ALL_TIME = new Span(Long.MIN_VALUE, Long.MAX_VALUE);

  /** The part of the work that writes into one window, or none. */
  private record Pass(Optional<Span> window, List<Supplier<FileMerge.Input>> inputs) {}

  private final OpenFiles files;
  private final List<FileInfo> outputs = new ArrayList<>();
  private final Compaction compaction;

  private final long heapBytes;
  private final LongSupplier fileBytes;
  private final Sink sink;

  /** Those that are left, once the first step has found them. */
  private @Nullable Deque<Pass> passes;

  /** That of the first pass, once it has begun. */
  private @Nullable FileMerge merge;

  Merge(
      Compaction compaction,
      CachedObjects objects,
      long heapBytes,
      LongSupplier fileBytes,
      Sink sink) {

    files = uncachedFiles(objects, heapBytes);
    this.compaction = compaction;
    this.heapBytes = heapBytes - heapBytes / CACHE_DIVISOR;
    this.fileBytes = fileBytes;
    this.sink = sink;
  }

  /** A way to files that leaves the reads' memory cache alone, for a job with this much heap. */
  static OpenFiles uncachedFiles(CachedObjects objects, long heapBytes) {
    return new OpenFiles(objects, new MemoryCache(heapBytes / CACHE_DIVISOR, _ -> {}));
  }

  /** Blocks. */
  private Deque<Pass> findPasses() {
    List<Supplier<FileMerge.Input>> inputs = inputs();
    if (compaction.settlesInto().isEmpty()) {
      return new ArrayDeque<>(List.of(new Pass(compaction.inputs().getFirst().window(), inputs)));
    }
    Months months = compaction.settlesInto().get();
    Map<Long, Pass> byEnd = new TreeMap<>();
    for (Supplier<FileMerge.Input> input : inputs) {
      for (long end : input.get().windowEnds(nanos -> months.windowOf(nanos).maxNanos())) {
        byEnd
            .computeIfAbsent(
                end, _ -> new Pass(Optional.of(months.windowOf(end)), new ArrayList<>()))
            .inputs
            .add(input);
      }
    }
    return new ArrayDeque<>(byEnd.values());
  }

  /** Blocks. */
  private List<Supplier<FileMerge.Input>> inputs() {
    List<Overwritten> overwritten =
        compaction
            .voids()
            .in(
                IntStream.range(0, compaction.inputs().size()).mapToObj(this::sourceOf).toList(),
                heapBytes / 4);
    List<Supplier<FileMerge.Input>> inputs = new ArrayList<>();
    for (int index = 0; index < compaction.inputs().size(); index++) {
      FileInfo file = compaction.inputs().get(index);
      Erasure erasure = compaction.erasures().get(index);
      Overwritten replaced = overwritten.get(index);
      inputs.add(
          () ->
              files
                  .mergeInput(file)
                  .without(erasure)
                  .without(replaced)
                  .keepingCoding(!file.provisional()));
    }
    return inputs;
  }

  /** A point that is gone replaces nothing, as in a read. */
  private Supplier<Source> sourceOf(int index) {
    return () -> {
      FileMerge.Input input = files.mergeInput(compaction.inputs().get(index));
      return ErasingSource.of(
          input.index().source(input.pages()), compaction.erasures().get(index));
    };
  }

  public boolean isDone() {
    return passes != null && passes.isEmpty();
  }

  /** What is written so far, in order. */
  public List<FileInfo> outputs() {
    return List.copyOf(outputs);
  }

  /** Writes the next file, unless all points that were left are gone. Blocks. */
  public Optional<FileInfo> writeNext(String name) throws IOException {
    try {
      if (passes == null) {
        passes = findPasses();
      }
      Optional<FileInfo> file = Optional.empty();
      while (file.isEmpty() && !passes.isEmpty()) {
        Pass pass = passes.getFirst();
        if (merge == null) {
          merge = begin(pass);
        }
        file = write(merge, pass.window, name);
        if (merge.isDone()) {
          merge = null;
          passes.removeFirst();
        }
      }
      return file;
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private FileMerge begin(Pass pass) {
    ChunkEncoder encoder =
        switch (compaction.coding()) {
          case QUICK -> ChunkEncoder.quick();
          case THRIFTY ->
              pass.window.isPresent() ? ChunkEncoder.forHistory() : ChunkEncoder.thrifty();
          case DENSE -> ChunkEncoder.dense();
        };
    Span kept = pass.window.orElse(ALL_TIME);
    return new FileMerge(
        pass.inputs,
        Math.max(kept.minNanos(), compaction.retainFromNanos()),
        kept.maxNanos(),
        heapBytes,
        encoder);
  }

  private Optional<FileInfo> write(FileMerge from, Optional<Span> window, String name)
      throws IOException {
    Optional<FileImage> image =
        from.next(
            Math.min(
                fileBytes.getAsLong(),
                window.isPresent() ? SETTLED_FILE_BYTES_MAX : Long.MAX_VALUE));
    if (image.isEmpty()) {
      return Optional.empty();
    }
    int part =
        outputs.isEmpty() || !outputs.getLast().window().equals(window)
            ? 0
            : outputs.getLast().part() + 1;
    FileInfo file =
        compaction.place(
            FileInfo.of(name, image.get(), part, compaction.coding() == Compaction.Coding.QUICK),
            window);
    sink.store(name, image.get());
    outputs.add(file);
    return Optional.of(file);
  }
}
