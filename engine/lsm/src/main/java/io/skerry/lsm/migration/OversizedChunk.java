package io.skerry.lsm.migration;

import io.skerry.lsm.coding.BitReader;
import io.skerry.lsm.coding.ChunkLimit;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.ValueDecoder;
import io.skerry.lsm.file.FileIndex;
import io.skerry.lsm.file.PageReader;
import io.skerry.lsm.file.TimeRuns;
import io.skerry.rows.Values;
import io.skerry.series.ScanGuard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A chunk in an {@linkplain FileIndex#isOversized oversized} page. It is decoded without its text,
 * and each string is fetched when its point is read.
 */
public final class OversizedChunk {
  private record Text(long bit, int length) {}

  private final long valuesBit;
  private final PageReader pages;
  private final List<Text> texts = new ArrayList<>();

  /** A string's number is its place in {@link #texts}. */
  private final Column points = new Column();

  public OversizedChunk(TimeRuns run, long valuesBit, PageReader pages) {
    this.valuesBit = valuesBit;
    this.pages = pages;
    points.extend(run.count());
    run.read(points.times(), 0);
    ValueDecoder.read(pages.at(valuesBit), points, 0, points.size(), this::skipText);
  }

  private long skipText(BitReader in, Column unused) {
    long bit = pages.position();
    int length = in.readAtMost(Integer.MAX_VALUE);
    texts.add(new Text(bit, length));
    pages.at(pages.position() + 8L * length);
    return texts.size() - 1L;
  }

  public long valuesBit() {
    return valuesBit;
  }

  /** Where a chunk within the {@link ChunkLimit} would end if it began at a time. */
  public long limitNanos(long fromNanos) {
    long bytes = 0;
    BitSet counted = new BitSet();
    for (int index = 0; index < points.size(); index++) {
      if (points.times()[index] >= fromNanos && points.tags()[index] == Values.STRING) {
        int entry = (int) points.numbers()[index];
        bytes += counted.get(entry) ? 0 : texts.get(entry).length();
        counted.set(entry);
        if (bytes > ChunkLimit.TEXT_BYTES) {
          return points.times()[index];
        }
      }
    }
    return Long.MAX_VALUE;
  }

  /** Appends the points of an inclusive range. False if it stopped early, at {@code weightMax}. */
  public boolean read(long minNanos, long maxNanos, int weightMax, ScanGuard guard, Column into) {
    long[] spans = new long[texts.size()];
    Arrays.fill(spans, -1);
    for (int index = 0; index < points.size() && points.times()[index] <= maxNanos; index++) {
      if (points.times()[index] < minNanos) {
        continue;
      }
      if (into.weight() > weightMax) {
        return false;
      }
      long number = points.numbers()[index];
      if (points.tags()[index] == Values.STRING) {
        int entry = (int) number;
        if (spans[entry] < 0) {
          Text text = texts.get(entry);
          spans[entry] = ValueDecoder.readText(pages.at(text.bit(), text.length()), into);
          guard.admitPoints(into.weight());
        }
        number = spans[entry];
      }
      int added = into.extend(1);
      into.times()[added] = points.times()[index];
      into.tags()[added] = points.tags()[index];
      into.numbers()[added] = number;
    }
    return true;
  }
}
