package io.skerry.lsm.buffer;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.FloatRuns;
import io.skerry.lsm.scan.LatestValues;
import io.skerry.lsm.scan.MetricPart;
import io.skerry.lsm.scan.PartOutline;
import io.skerry.lsm.scan.RecentFloats;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One field of all of a {@link StreamGroup}'s streams. An entry is a slot. */
final class GroupPart implements MetricPart {
  private static final int OBJECT_BYTES = 512;

  /** For up to this fraction of the slots, rows are not made ready for all. */
  private static final int FEW_DIVISOR = 4;

  private final StreamGroup group;
  private final int field;
  private final int lastOrder;
  private final long minNanos;
  private final long maxNanos;
  private final long latestNanos;

  /** Most series need no point from before this. */
  private final long neededNanos;

  private final ScanGuard guard;
  private final int count;
  private final int[] keys;
  private final RowTail tail;
  private final int tailCount;
  private final RowBlock[] blocks;
  private final TailReader reader;

  /** By slot, or null for most. */
  private boolean @Nullable [] wanted;

  /** Each is made for the first read that needs it. */
  private @Nullable FloatRuns tailFloats;

  private @Nullable GroupScan asStored;

  /** Keeps the touching reads from being dropped. */
  @SuppressWarnings("unused")
  private int touched;

  /** See {@link io.skerry.lsm.scan.Source#partsOf}. */
  static @Nullable List<PartOutline> allOf(
      BufferContents contents, Slice metric, Selection range, ScanGuard guard) {
    List<PartOutline> parts = new ArrayList<>();
    var reader = new TailReader();
    long bytes = 0;
    boolean isLatest = range.need() == Selection.Need.LATEST_NUMBER;
    for (int number = 0; number < contents.groupCount; number++) {
      int field = contents.schemas.fieldNamed(contents.schemaOfGroup[number], metric);
      if (field == Schemas.SEVERAL_FIELDS) {
        return null;
      } else if (field != Schemas.NO_FIELD) {
        var part = new GroupPart(contents, contents.groups[number], field, range, reader, guard);
        parts.add(part);
        bytes += OBJECT_BYTES + (isLatest ? 0 : (long) FloatRuns.BYTES_PER_POINT * part.tailCount);
        if (bytes > 3L * guard.batchBytes()) {
          return null;
        }
      }
    }
    guard.reserve(bytes);
    return parts;
  }

  private GroupPart(
      BufferContents contents,
      StreamGroup group,
      int field,
      Selection range,
      TailReader reader,
      ScanGuard guard) {
    this.group = group;
    this.reader = reader;
    this.field = field;
    this.guard = guard;
    lastOrder = contents.rowCount;
    latestNanos = contents.maxNanos;
    minNanos = range.minNanos();
    maxNanos = range.maxNanos();
    neededNanos = range.firstInstantNanos();
    count = group.slotsBefore(contents.streamCount);
    keys = group.keys();
    tail = group.shareTail();
    tailCount = tail.countUpTo(lastOrder);
    blocks = tail.blocksWithin(minNanos, maxNanos, lastOrder);
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public int[] keys() {
    return keys;
  }

  @Override
  public long maxNanos() {
    return latestNanos;
  }

  @Override
  public void readLatest(int[] slots, int listed, LatestValues into) {
    reader.findLatest(tail, tailCount, count, minNanos, maxNanos);
    if (blocks.length > 0) {
      readLatestOfBlocks(slots, listed, into);
    }
    int[] latestRows = reader.latestRows;
    int[] rows = reader.rows;
    for (int at = 0; at < listed; ) {
      int found = 0;
      for (int end = Math.min(listed, at + TailReader.ROWS); at < end; at++) {
        rows[found] = latestRows[slots[at]];
        found += ~rows[found] >>> 31;
      }
      reader.read(tail, field, found);
      offerRead(found, into);
    }
  }

  private void offerRead(int found, LatestValues into) {
    for (int at = 0; at < found; at++) {
      int row = reader.rows[at];
      into.offer(keys[tail.slot(row)], tail.nanos(row), reader.tags[at], reader.numbers[at]);
    }
  }

  /** Offers the points that are later than the tail's, whose rows it then forgets. */
  private void readLatestOfBlocks(int[] slots, int listed, LatestValues into) {
    var older = new GroupScan(blocks, lastOrder, guard);
    long olderNanos = older.maxNanos();
    var one = new Column(false);
    one.extend(1);
    for (int at = 0; at < listed; at++) {
      int slot = slots[at];
      long nanos = reader.latestNanos[slot];
      boolean inTail = reader.latestRows[slot] >= 0;
      long found =
          inTail && nanos >= olderNanos
              ? GroupScan.NO_ROW
              : older.latest(slot, inTail ? nanos + 1 : minNanos, maxNanos);
      if (found != GroupScan.NO_ROW) {
        reader.latestRows[slot] = -1;
        older.partOf(found).readValue((int) found, field, one, 0);
        into.offer(keys[slot], older.nanosOf(found), one.tags()[0], one.numbers()[0]);
      }
    }
  }

  @Override
  public void willRead(int[] slots, int listed) {
    if (listed > 0 && listed < count / FEW_DIVISOR) {
      wanted = new boolean[count];
      for (int at = 0; at < listed; at++) {
        wanted[slots[at]] = true;
      }
    }
  }

  @Override
  public void readBack(int slot, RecentFloats into) {
    (tailFloats != null ? tailFloats : prepareFloats()).readBack(slot, into);
    for (int block = blocks.length - 1; block >= 0; block--) {
      if (blocks[block].maxNanos() >= into.fromNanos()) {
        blocks[block].readBack(slot, lastOrder, field, maxNanos, into);
      }
    }
  }

  private FloatRuns prepareFloats() {
    for (RowBlock block : blocks) {
      touched += wanted == null && block.maxNanos() >= neededNanos ? block.touchAll(field) : 0;
    }
    tailFloats = reader.floats(tail, tailCount, count, wanted, field, minNanos, maxNanos);
    return tailFloats;
  }

  @Override
  public void read(int slot, long fromNanos, Column into) {
    if (asStored == null) {
      boolean[] slots = wanted;
      if (slots == null) {
        slots = new boolean[count];
        Arrays.fill(slots, true);
      }
      asStored = GroupScan.of(group, lastOrder, slots, minNanos, maxNanos, guard);
    }
    asStored.read(slot, field, fromNanos, maxNanos, Integer.MAX_VALUE, into);
  }
}
