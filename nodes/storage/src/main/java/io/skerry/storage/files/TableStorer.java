package io.skerry.storage.files;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.SeriesTable;
import io.skerry.storage.data.FrozenEntries;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.manifest.StoredTable;
import io.skerry.storage.manifest.StoredTable.Segment;
import io.skerry.storage.services.Services;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;

/**
 * Brings the stored table level with flushed entries, for one epoch. A few new texts go into the
 * manifest itself. More become a segment, which also takes in the last segments unless they are far
 * longer. So a table has few objects, and a text is written few times. A segment that lacks a copy
 * is stored again.
 */
final class TableStorer {
  private static final int SEGMENT_RATIO = 4;

  private final RegionData data;
  private final Services services;

  /** The segments that are stored for the manifest of this entry, which must be the next. */
  private List<Segment> stored = List.of();

  private long storedFor = -1;

  TableStorer(RegionData data, Services services) {
    this.data = data;
    this.services = services;
  }

  /** The last entry that the next manifest may hold. */
  long limit() {
    return storedFor > data.manifest().sequence() ? storedFor : Long.MAX_VALUE;
  }

  /** Whether {@link #storing} must run before a manifest can end with these entries. */
  boolean needsSegment(FrozenEntries entries) {
    if (entries.tableState().isEmpty()) {
      return false;
    }
    SeriesTable table = Objects.requireNonNull(entries.end().table());
    long room = services.memory().tableTailBytes();
    int count = entries.tableState().get().count();
    for (int number = endOf(segmentsOf(entries)); number < count && room >= 0; number++) {
      room -= 1 + table.texts().length(number);
    }
    return room < 0;
  }

  /** A job that stores a segment, and returns all of the table's. */
  Callable<List<Segment>> storing(FrozenEntries entries, List<String> keys) {
    int count = entries.tableState().orElseThrow().count();
    List<Segment> kept = new ArrayList<>(segmentsOf(entries));
    while (!kept.isEmpty()
        && endOf(kept) - endOf(kept.subList(0, kept.size() - 1))
            <= SEGMENT_RATIO * (count - endOf(kept))) {
      kept.removeLast();
    }
    SeriesTable table = Objects.requireNonNull(entries.end().table());
    return () -> {
      kept.add(
          StoredTable.store(services.files().kept().keeping(), keys, table, endOf(kept), count));
      return List.copyOf(kept);
    };
  }

  void onStored(FrozenEntries entries, List<Segment> segments) {
    stored = segments;
    storedFor = entries.lastSequence();
  }

  /** The manifest that the segments were stored for is in the store, and is never installed. */
  void forgetStored() {
    storedFor = -1;
  }

  /** For a manifest that takes in some flushed entries, oldest first. */
  Optional<StoredTable> after(List<FrozenEntries> flushed) {
    if (flushed.isEmpty()) {
      return data.manifest().table();
    }
    return flushed.getLast().tableState().map(state -> recordOf(state, flushed));
  }

  private StoredTable recordOf(StoredTable.State state, List<FrozenEntries> flushed) {
    FrozenEntries last = flushed.getLast();
    List<Segment> segments = segmentsOf(last);
    Slice tail =
        Objects.requireNonNull(last.end().table()).texts().pack(endOf(segments), state.count());
    long now = services.loop().wallMillis();
    long period = services.settings().quietPeriod().toMillis();
    // A period that was quiet stays on record, until the leader has acted on it.
    Optional<StoredTable> measured =
        committed(last).filter(table -> now - table.sinceMillis() < period || table.isHalfUnused());
    int busiest = measured.map(StoredTable::busiest).orElse(0);
    for (FrozenEntries entries : flushed) {
      if (entries.file() != null) {
        busiest = Math.max(busiest, entries.file().source().textCount());
      }
    }
    var earlier = committed(last).map(table -> table.statesBefore(state)).orElse(List.of());
    return new StoredTable(
        state,
        earlier,
        segments,
        tail,
        measured.map(StoredTable::sinceMillis).orElse(now),
        busiest);
  }

  private List<Segment> segmentsOf(FrozenEntries entries) {
    return entries.lastSequence() == storedFor
        ? stored
        : committed(entries).stream()
            .flatMap(table -> table.segments().stream())
            .takeWhile(this::hasAllCopies)
            .toList();
  }

  private boolean hasAllCopies(Segment segment) {
    return segment.copies().size() >= StoredTable.COPIES
        && Collections.disjoint(segment.copies(), data.table().unsoundObjects());
  }

  /** The manifest's record, if it is of the table that these entries have. */
  private Optional<StoredTable> committed(FrozenEntries entries) {
    long id = entries.tableState().orElseThrow().id();
    return data.manifest().table().filter(table -> table.state().id() == id);
  }

  private static int endOf(List<Segment> segments) {
    return segments.isEmpty() ? 0 : segments.getLast().end();
  }
}
