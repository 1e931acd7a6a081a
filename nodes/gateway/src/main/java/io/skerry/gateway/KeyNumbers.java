package io.skerry.gateway;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Loop;
import io.skerry.rows.HashedRows;
import io.skerry.rows.Numbering;
import io.skerry.rows.Schema;
import io.skerry.write.NumberedFrameWriter;
import io.skerry.write.WriteMessage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers each region's keys, so that its leader is sent a key once and not with every row. The
 * numbers mean something only between this process and that leader, and either may forget them at
 * any time: the leader then drops the part, and a resend spells its keys out.
 */
final class KeyNumbers {
  private static final long MAX_DEFINED_BYTES = 64 << 20;

  /** By then the leader has long forgotten, even if it was held up. */
  private static final long ALONE_NANOS = WriteMessage.Renumber.NOTICE.toNanos() * 10;

  private final Loop loop;
  private final long limitBytes;
  private final HashedRows rows;
  private final NumberedFrameWriter frame = new NumberedFrameWriter();

  // By region: its numbering, the cut that began it, and until when each part must stand alone.
  private @Nullable Numbering[] numberings = {};
  private long[] firstCuts = {};
  private long[] aloneUntilNanos = {};

  // For each part of the frame in hand. One more row ends the last.
  private Numbering[] ofParts = {};
  private int[] firstRows = {0};

  private long heapBytes;
  private int nextToForget;

  /** Keeps the reads that warm the cache from being dropped. */
  @SuppressWarnings("UnusedVariable")
  private long warmed;

  KeyNumbers(Loop loop, long limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
    rows = new HashedRows(loop.random().nextLong());
  }

  void resize(int regions) {
    int known = numberings.length;
    numberings = Arrays.copyOf(numberings, regions);
    firstCuts = Arrays.copyOf(firstCuts, regions);
    aloneUntilNanos = Arrays.copyOf(aloneUntilNanos, regions);
    Arrays.fill(aloneUntilNanos, known, regions, loop.nowNanos());
  }

  long heapBytes() {
    return heapBytes;
  }

  /** The region's next part begins a new numbering. */
  void forget(int region) {
    Numbering known = numberings[region];
    if (known != null) {
      heapBytes -= known.heapBytes();
      numberings[region] = null;
    }
  }

  /** See {@link WriteMessage.Renumber}. */
  void renumber(int region) {
    forget(region);
    aloneUntilNanos[region] = loop.nowNanos() + ALONE_NANOS;
  }

  /** Takes the new cut whose frames follow. */
  void begin(Cut cut) {
    rows.clear();
    cut.forEachArray(rows::addSource);
    for (Schema schema : cut.schemas) {
      rows.addSchema(schema.bytes().array(), schema.bytes().offset(), schema.bytes().length());
    }
  }

  /** Lets go of the cut, and of as many numberings as the limit calls for. */
  void end() {
    rows.clear();
    Arrays.fill(ofParts, null);
    for (; heapBytes > limitBytes; nextToForget = (nextToForget + 1) % numberings.length) {
      forget(nextToForget);
    }
  }

  /** Packs some of the cut's parts, each with its gap. The result is valid until the next call. */
  Slice pack(Cut cut, int[] parts, long[] gaps, int count) {
    hash(cut, parts, count);
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += ofParts[index].touch();
    }
    for (int index = 0; index < count; index++) {
      sum += ofParts[index].warm(rows, firstRows[index], firstRows[index + 1]);
    }
    warmed = sum;
    frame.reset();
    for (int index = 0; index < count; index++) {
      int region = cut.region(parts[index]);
      int from = firstRows[index];
      int to = firstRows[index + 1];
      Numbering numbering = ofParts[index];
      int age = (int) (cut.number - firstCuts[region]);
      frame.beginPart(region, gaps[index], to - from, cut.bytes(parts[index]), age);
      long bytesBefore = numbering.heapBytes();
      frame.addRows(rows, from, to, numbering);
      heapBytes += numbering.heapBytes() - bytesBefore;
      if (numbering.isFull(MAX_DEFINED_BYTES) || cut.nanos - aloneUntilNanos[region] < 0) {
        forget(region);
      }
    }
    return frame.parts();
  }

  private void hash(Cut cut, int[] parts, int count) {
    if (count > ofParts.length) {
      ofParts = new Numbering[2 * count];
      firstRows = new int[2 * count + 1];
    }
    rows.clearRows();
    for (int index = 0; index < count; index++) {
      int part = parts[index];
      ofParts[index] = numberingOf(cut.region(part), cut.number);
      for (int row = cut.firstRow(part); row < cut.endRow(part); row++) {
        rows.addRow(cut.schema(row), cut.source(row), cut.body(row));
      }
      firstRows[index + 1] = rows.count();
    }
  }

  private Numbering numberingOf(int region, long cut) {
    Numbering known = numberings[region];
    if (known == null || cut - firstCuts[region] > Integer.MAX_VALUE) {
      forget(region);
      known = new Numbering();
      numberings[region] = known;
      firstCuts[region] = cut;
      heapBytes += known.heapBytes();
    }
    return known;
  }
}
