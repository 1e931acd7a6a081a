package io.skerry.gateway;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Loop;
import io.skerry.rows.Digests;
import io.skerry.rows.HashedRows;
import io.skerry.rows.Numbering;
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
  private final Digests hasher;
  private final HashedRows rows;
  private final NumberedFrameWriter frame = new NumberedFrameWriter();

  // By region: its numbering, the cut that began it, and until when each part must stand alone.
  private @Nullable Numbering[] numberings = {};
  private long[] firstCuts = {};
  private long[] aloneUntilNanos = {};

  private long heapBytes;
  private int nextToForget;

  /** Keeps the reads that warm the cache from being dropped. */
  @SuppressWarnings("UnusedVariable")
  private long warmed;

  KeyNumbers(Loop loop, Digests hasher, long limitBytes) {
    this.hasher = hasher;
    this.loop = loop;
    this.limitBytes = limitBytes;
    rows = new HashedRows(hasher);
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
    cut.addTo(rows, hasher);
  }

  /** Lets go of the cut, and of as many numberings as the limit calls for. */
  void end() {
    rows.clear();

    for (; heapBytes > limitBytes; nextToForget = (nextToForget + 1) % numberings.length) {
      forget(nextToForget);
    }
  }

  /** Packs some of the cut's parts, each with its gap. The result is valid until the next call. */
  Slice pack(Cut cut, int[] parts, long[] gaps, int count) {
    // A new array, since each store into an old one costs the collector a fence and a card.
    Numbering[] ofParts = new Numbering[count];
    for (int index = 0; index < count; index++) {
      ofParts[index] = numberingOf(cut.region(parts[index]), cut.number);
    }
    // Each loop follows one more pointer for every part, so that their cache misses overlap.
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += ofParts[index].touch();
    }
    for (int index = 0; index < count; index++) {
      sum += ofParts[index].warm(rows, cut.firstRow(parts[index]), cut.endRow(parts[index]));
    }
    warmed = sum;
    frame.reset();
    for (int index = 0; index < count; index++) {
      int region = cut.region(parts[index]);
      int from = cut.firstRow(parts[index]);
      int to = cut.endRow(parts[index]);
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
