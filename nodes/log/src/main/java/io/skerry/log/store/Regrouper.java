package io.skerry.log.store;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.logclient.AppendRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies a topic's interleaved entries to their regions' {@link MemoryExtent}s, by a counting sort.
 * Noting an entry touches only a few small arrays. Thousands are then copied at once, so that a
 * region's extent and memory are fetched once for many entries.
 */
final class Regrouper {
  private static final int MAX_NOTES = 1 << 14;

  /** The noted entries keep their messages alive. This much also stays in the processor's cache. */
  private static final int MAX_SOURCE_BYTES = 512 << 10;

  private static final int CACHE_LINE_BYTES = 64;

  /** A note is an entry's place, offset and length. */
  private static final int INTS_PER_NOTE = 3;

  /** An array that holds entries, and the number of notes before the first of them. */
  private record Source(byte[] array, int firstNote) {}

  private final RegionIndex[] regions;
  private final @Nullable MemoryExtent[] extents;

  // For each place, what has been noted.
  private final long[] nextSequences;
  private final int[] counts;
  private final int[] sizes;

  // For each place, where its next entry goes. Null if it has been flushed meanwhile.
  private final byte[] @Nullable [] targets;
  private final int[] positions;

  private final List<Source> sources = new ArrayList<>();
  private byte @Nullable [] lastSource;
  private long sourceBytes;
  private int[] notes = new int[16 * INTS_PER_NOTE];
  private int noted;

  /** Keeps the reads that warm the cache from being dropped. */
  @SuppressWarnings("UnusedVariable")
  private int warmed;

  Regrouper(RegionIndex[] regions) {
    this.regions = regions;
    extents = new MemoryExtent[regions.length];
    nextSequences = new long[regions.length];
    counts = new int[regions.length];
    sizes = new int[regions.length];
    targets = new byte[regions.length][];
    positions = new int[regions.length];
  }

  /** Whether the record can be noted before the earlier ones are sorted out. */
  boolean takes(int place, AppendRecords record) {
    return noted < MAX_NOTES
        && (sourceBytes < MAX_SOURCE_BYTES || inLastSource(record))
        && (counts[place] == 0 || nextSequences[place] == record.sequence());
  }

  void note(int place, AppendRecords record) {
    if (!inLastSource(record)) {
      lastSource = record.array();
      sources.add(new Source(lastSource, noted));
      sourceBytes += lastSource.length;
    }
    int at = noted++ * INTS_PER_NOTE;
    if (at == notes.length) {
      notes = Arrays.copyOf(notes, 2 * at);
    }
    int length = record.entryLength();
    notes[at] = place;
    notes[at + 1] = record.entryOffset();
    notes[at + 2] = length;
    nextSequences[place] = record.sequence() + 1;
    counts[place]++;
    sizes[place] += Bytes.varLongSize(length) + length;
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean inLastSource(AppendRecords record) {
    return record.array() == lastSource;
  }

  /** Copies the noted entries, which lie in this segment, and lists the extents that it begins. */
  void sortOut(StoredFile segment, RunMemory memory, List<Extent> begun) {
    if (noted == 0) {
      return;
    }
    for (int place = 0; place < regions.length; place++) {
      if (counts[place] > 0 && nextSequences[place] - 1 > regions[place].floor()) {
        Slice room =
            extentAt(place, segment, memory, begun).grow(counts[place], sizes[place], memory);
        targets[place] = room.array();
        positions[place] = room.offset();
        warm(room);
      }
      counts[place] = 0;
      sizes[place] = 0;
    }
    for (int i = 0; i < sources.size(); i++) {
      int end = i + 1 < sources.size() ? sources.get(i + 1).firstNote : noted;
      copy(sources.get(i).array, sources.get(i).firstNote, end);
    }
    // An idle topic would keep them alive long after their segment has closed.
    Arrays.fill(targets, null);
    sources.clear();
    lastSource = null;
    sourceBytes = 0;
    noted = 0;
  }

  /** Has later entries begin new extents. */
  void closeExtents() {
    Arrays.fill(extents, null);
  }

  private MemoryExtent extentAt(
      int place, StoredFile segment, RunMemory memory, List<Extent> begun) {
    long first = nextSequences[place] - counts[place];
    MemoryExtent extent = extents[place];
    if (extent == null || !extent.takes(first)) {
      extent = regions[place].beginInMemory(segment, first, memory);
      extents[place] = extent;
      begun.add(extent);
    }
    return extent;
  }

  /** The cache misses of these reads overlap, which those of scattered writes would not. */
  private void warm(Slice room) {
    int sum = 0;
    for (int at = room.offset(); at < room.end(); at += CACHE_LINE_BYTES) {
      sum += room.array()[at];
    }
    warmed = sum;
  }

  private void copy(byte[] source, int firstNote, int endNote) {
    for (int at = firstNote * INTS_PER_NOTE; at < endNote * INTS_PER_NOTE; at += INTS_PER_NOTE) {
      int place = notes[at];
      int length = notes[at + 2];
      byte[] target = targets[place];
      if (target != null) {
        int position = Bytes.putVarLong(target, positions[place], length);
        System.arraycopy(source, notes[at + 1], target, position, length);
        positions[place] = position + length;
      }
    }
  }
}
