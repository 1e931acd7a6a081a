package io.skerry.lsm;

import io.skerry.lsm.cache.CachedObjects;
import io.skerry.lsm.cache.MemoryCache;
import io.skerry.lsm.coding.ChunkEncoder;
import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.file.FileMerge;
import io.skerry.lsm.scan.ErasingSource;
import io.skerry.lsm.scan.Overwritten;
import io.skerry.lsm.scan.Source;
import io.skerry.series.retention.Erasure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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

  private final OpenFiles files;
  private final List<FileInfo> outputs = new ArrayList<>();
  private final Compaction compaction;
  private final long heapBytes;
  private final UploadPace pace;
  private final Sink sink;
  private @Nullable FileMerge merge;

  Merge(Compaction compaction, CachedObjects objects, long heapBytes, UploadPace pace, Sink sink) {
    long cacheBytes = heapBytes / CACHE_DIVISOR;
    files = new OpenFiles(objects, new MemoryCache(cacheBytes, _ -> {}));
    this.compaction = compaction;
    this.heapBytes = heapBytes - cacheBytes;
    this.pace = pace;
    this.sink = sink;
  }

  /** Blocks. */
  private List<Supplier<FileMerge.Input>> inputs() {
    List<Overwritten> overwritten =
        Overwritten.in(
            IntStream.range(0, compaction.inputs().size()).mapToObj(this::sourceOf).toList());
    List<Supplier<FileMerge.Input>> inputs = new ArrayList<>();
    for (int index = 0; index < compaction.inputs().size(); index++) {
      FileInfo file = compaction.inputs().get(index);
      Erasure erasure = compaction.erasures().get(index);
      Overwritten replaced = overwritten.get(index);
      inputs.add(() -> files.mergeInput(file).without(erasure).without(replaced));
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
    return merge != null && merge.isDone();
  }

  /** What is written so far, in order. */
  public List<FileInfo> outputs() {
    return List.copyOf(outputs);
  }

  /** Writes the next file, unless all points that were left are gone. Blocks. */
  public Optional<FileInfo> writeNext(String name) throws IOException {
    Optional<FileImage> image;
    try {
      if (merge == null) {
        ChunkEncoder encoder =
            switch (compaction.coding()) {
              case QUICK -> ChunkEncoder.quick();
              case THRIFTY -> ChunkEncoder.thrifty();
              case DENSE -> ChunkEncoder.dense();
            };
        merge = new FileMerge(inputs(), compaction.retainFromNanos(), heapBytes, encoder);
      }
      image = merge.next(pace.fileBytes());
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
    if (image.isEmpty()) {
      return Optional.empty();
    }
    FileInfo file =
        compaction.place(
            FileInfo.of(
                name, image.get(), outputs.size(), compaction.coding() == Compaction.Coding.QUICK),
            compaction.inputs().getFirst().window());
    sink.store(name, image.get());
    outputs.add(file);
    return Optional.of(file);
  }
}
