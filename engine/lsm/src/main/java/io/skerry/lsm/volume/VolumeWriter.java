package io.skerry.lsm.volume;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.ChunkEncoder;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.file.ChunkWalk;
import io.skerry.lsm.file.ColumnWriter;
import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.file.FileMerge;
import io.skerry.lsm.file.FileWriter;
import io.skerry.lsm.file.PackedKeys;
import io.skerry.lsm.file.TimeRuns;
import io.skerry.rows.Values;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Erasure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds a volume: a series file in which each series has one point, a {@link VolumeEntry}, for
 * each file that holds it. Each input is first outlined as a volume of its own, and these are
 * merged.
 */
public final class VolumeWriter {
  private static final int HEAP_PER_LABEL = 96;
  private static final int HEAP_PER_KEY_BYTE = 3;
  private static final int HEAP_PER_SERIES = 16;
  private static final long UNLIMITED_BYTES = 1L << 48;

  private final List<Supplier<FileMerge.Input>> outlines = new ArrayList<>();
  private final Erasure leftOut;
  private long heapBytes;
  private long bytes;

  /** Makes one series' presences from its chunks. */
  private interface Outliner {
    void add(TimeRuns chunk, Column presences);
  }

  /** The volume will know nothing of the {@code foreign} series. */
  public VolumeWriter(@Nullable Predicate<SeriesKey> foreign) {
    leftOut = new Erasure(Cutoffs.NONE, null, foreign);
  }

  /** Adds a data file under a number, unless the writer would then need more heap than this. */
  public boolean addFile(
      FileMerge.Input file, long series, VolumeEntry coding, int number, long heapBytesMax) {
    return add(
        file,
        series,
        heapBytesMax,
        new Outliner() {
          private long firstNanos;
          private long lastNanos;

          // Has the highest bit of the widest gap.
          private long gaps;

          @Override
          public void add(TimeRuns chunk, Column presences) {
            if (presences.size() == 0) {
              presences.extend(1);
              firstNanos = chunk.minNanos();
              gaps = 0;
            } else {
              gaps |= chunk.minNanos() - lastNanos;
            }
            lastNanos = chunk.maxNanos();
            presences.times()[0] = coding.encode(number, firstNanos, lastNanos, gaps);
          }
        });
  }

  /**
   * The same for another volume.
   *
   * @param numbers the new number for each of its files, ascending, or -1 to leave it out
   */
  public boolean addVolume(FileMerge.Input volume, long series, int[] numbers, long heapBytesMax) {
    return add(
        volume,
        series,
        heapBytesMax,
        (chunk, presences) -> {
          int kept = presences.extend(chunk.count());
          long[] times = presences.times();
          chunk.read(times, kept);
          for (int at = kept; at < presences.size(); at++) {
            int number = numbers[VolumeEntry.fileOf(times[at])];
            if (number >= 0) {
              times[kept++] = VolumeEntry.withFile(times[at], number);
            }
          }
          presences.truncate(kept);
        });
  }

  /** The volume will be no larger than about this. */
  public long bytes() {
    return bytes;
  }

  private boolean add(FileMerge.Input input, long series, long heapBytesMax, Outliner outliner) {
    var walk = new ChunkWalk(input.index(), input.pages(), Selection.of(), ScanGuard.NONE);
    long needed = heapBytes + (long) HEAP_PER_LABEL * walk.labelsBound() + HEAP_PER_SERIES * series;
    PackedKeys keys = keysOf(walk, (heapBytesMax - needed) / HEAP_PER_KEY_BYTE);
    if (keys == null) {
      return false;
    }
    FileImage outline = outline(walk, new FileWriter(keys), outliner);
    outlines.add(() -> FileMerge.Input.of(outline).without(leftOut));
    bytes += outline.content().length();
    heapBytes = needed + (long) HEAP_PER_KEY_BYTE * outline.content().length();
    return true;
  }

  /** Null if they are longer than this. */
  private static @Nullable PackedKeys keysOf(ChunkWalk walk, long bytesMax) {
    ByteWriter bytes = new ByteWriter();
    IntList starts = new IntList();
    SeriesKey key = new SeriesKey();
    starts.add(0);
    for (int number = 0; number < walk.keyCount() && bytes.size() <= bytesMax; number++) {
      walk.key(number, "", key);
      bytes.write(key.bytes(), key.offset(), key.length());
      starts.add(bytes.size());
    }
    return bytes.size() > bytesMax ? null : new PackedKeys(bytes.array(), starts.toArray());
  }

  private static FileImage outline(ChunkWalk walk, FileWriter out, Outliner outliner) {
    Column presences = new Column();
    for (Slice metric = walk.nextMetric(); metric != null; metric = walk.nextMetric()) {
      ColumnWriter column = new ColumnWriter();
      int[] current = {0};
      walk.visitChunks(
          0,
          walk.keyCount(),
          (key, run) -> {
            if (key != current[0]) {
              endSeries(out, column, current[0], presences);
              current[0] = key;
            }
            outliner.add(walk.times(run), presences);
            return true;
          });
      endSeries(out, column, current[0], presences);
      out.endColumn(metric, column);
    }
    return out.finish();
  }

  private static void endSeries(FileWriter out, ColumnWriter column, int key, Column presences) {
    if (presences.size() > 0) {
      Arrays.fill(presences.numbers(), 0, presences.size(), 0);
      Arrays.fill(presences.tags(), 0, presences.size(), (byte) Values.INTEGER);
      out.addPoints(column, key, presences);
      presences.clear();
    }
  }

  /** Empty if it has no series. */
  public Optional<FileImage> finish() {
    return new FileMerge(outlines, Long.MIN_VALUE, UNLIMITED_BYTES, ChunkEncoder.quick())
        .next(UNLIMITED_BYTES);
  }
}
