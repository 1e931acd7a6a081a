package io.skerry.log.store;

import io.skerry.base.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where one region's unflushed entries lie: one {@link Extent} for each file that holds some.
 *
 * <p>Only committed entries are indexed, and a committed sequence never changes its bytes. So
 * extents may overlap, may come from any peer, and stay right whatever happens to the Raft log.
 * That holds within one history: see {@link Cuts} and {@link Aside}.
 */
public final class RegionIndex {
  static final long NONE = Long.MAX_VALUE;

  private final int topic;
  private final int region;
  private final List<Extent> extents = new ArrayList<>();
  private @Nullable Extent open;
  private long floor;
  private long damaged;
  private long floorAtTurn = -1;

  /** Its live extents that have been {@link Extent#makeOverdue made overdue}, and their bytes. */
  int overdueExtents;

  long overdueBytes;

  RegionIndex(int topic, int region) {
    this.topic = topic;
    this.region = region;
  }

  int topic() {
    return topic;
  }

  long liveBytes() {
    return extents.stream().mapToLong(Extent::liveBytes).sum();
  }

  public int region() {
    return region;
  }

  /**
   * The highest sequence known to be under a committed checkpoint. It may run ahead of this
   * replica's state, which cannot serve clients until it has applied that checkpoint too.
   */
  public long floor() {
    return floor;
  }

  public void raiseFloor(long sequence) {
    if (sequence > floor) {
      floor = sequence;
      drop(extent -> extent.last() <= sequence);
      extents.forEach(Extent::recount);
    }
  }

  /** The file with the region's earliest live entries, if it has any. */
  @Nullable StoredFile oldestFile() {
    return extents.isEmpty() ? null : extents.getFirst().data;
  }

  /** Whether the {@link FlushRota} has given it a turn since its last flush. */
  boolean hadTurn() {
    return floorAtTurn == floor;
  }

  void takeTurn() {
    floorAtTurn = floor;
  }

  /** The first sequence above the floor that is absent or was found damaged. */
  public long firstMissing() {
    long sequence = Math.min(firstOutside(floor + 1, _ -> true), firstDamaged());
    return damaged > floor ? Math.min(sequence, damaged) : sequence;
  }

  /**
   * The first live entry whose newest copy the {@link Scrubber} found damaged, or {@link #NONE}.
   */
  long firstDamaged() {
    long earliest = NONE;
    for (Extent extent : extents) {
      int entry = extent.nextDamaged((int) (extent.firstLive() - extent.first));
      while (entry >= 0 && entry < extent.count) {
        Extent newest = Objects.requireNonNull(find(extent.first + entry));
        if (newest == extent) {
          earliest = Math.min(earliest, extent.first + entry);
          break;
        }
        entry = extent.nextDamaged((int) (newest.last() + 1 - extent.first));
      }
    }
    return earliest;
  }

  /** The last entry up to a limit before any that is held after an unreadable one. */
  public long gapEnd(long unreadable, long limit) {
    return extents.stream()
        .filter(extent -> extent.last() > unreadable)
        .mapToLong(extent -> Math.max(unreadable, extent.first - 1))
        .reduce(limit, Math::min);
  }

  /** Notes how a read that began at this sequence went. */
  void noteRead(long sequence, boolean intact) {
    if (!intact) {
      damaged = sequence;
    } else if (damaged == sequence) {
      damaged = 0;
    }
  }

  /** The extent to read an entry from. The newest copy wins, as it may be a repair. */
  @Nullable Extent find(long sequence) {
    Extent found = null;
    for (Extent extent : extents) {
      if (extent.first <= sequence
          && sequence <= extent.last()
          && (found == null || extent.data.standalone() || !found.data.standalone())) {
        found = extent;
      }
    }
    return found;
  }

  /** The extent that takes the given entry, or null if a new one must be {@link #begin begun}. */
  @Nullable Extent continuing(StoredFile segment, long sequence) {
    Extent extent = open;
    return extent != null && extent.data == segment && extent.last() + 1 == sequence
        ? extent
        : null;
  }

  Extent begin(StoredFile segment, long sequence) {
    Extent extent = new Extent(this, segment, sequence);
    extent.slots = new ByteWriter(8 * Slots.BYTES);
    extents.add(extent);
    segment.extents.add(extent);
    open = extent;
    return extent;
  }

  /** Ends the growing extent, so that its slots can be written out. */
  void close() {
    open = null;
  }

  MemoryExtent beginInMemory(StoredFile segment, long sequence, RunMemory memory) {
    MemoryExtent extent = new MemoryExtent(this, segment, sequence, memory);
    extents.add(extent);
    segment.extents.add(extent);
    return extent;
  }

  /** Lets go of entries that were held in memory, now that they are durable in a file of runs. */
  void replace(MemoryExtent inMemory, Layout.Placed placed, StoredFile file) {
    int place = extents.lastIndexOf(inMemory);
    if (place >= 0) {
      inMemory.release();
      extents.set(place, durable(placed, file, file));
    }
  }

  private Extent durable(Layout.Placed placed, StoredFile data, StoredFile describedIn) {
    Extent extent = new Extent(this, data, placed.run().first());
    extent.count = placed.run().count();
    extent.bytes = placed.run().bytes();
    extent.dataStart = placed.dataStart();
    extent.chunks = placed.chunks();
    data.extents.add(extent);
    extent.slotsAreIn(describedIn, placed.slotStart());
    return extent;
  }

  /** Takes in an extent that is durable in its files. */
  void add(Layout.Placed placed, StoredFile data, StoredFile describedIn) {
    if (placed.run().first() + placed.run().count() - 1 <= floor) {
      return;
    }
    Extent extent = durable(placed, data, describedIn);
    extents.add(extent);
    if (extent.first <= damaged && damaged <= extent.last()) {
      damaged = 0;
    }
    if (extent.data.kind == StoredFile.Kind.SIDE) {
      dropMovedExtents();
    }
  }

  /** The extents that a merge may take, in order. They are on disk, sound, and the only copies. */
  List<Extent> mergeable() {
    List<Extent> sorted = new ArrayList<>(extents);
    sorted.sort(Comparator.comparingLong(extent -> extent.first));
    List<Extent> found = new ArrayList<>();
    long reached = 0;
    for (int i = 0; i < sorted.size() && damaged <= floor; i++) {
      Extent extent = sorted.get(i);
      boolean alone =
          reached < extent.first
              && (i + 1 == sorted.size() || extent.last() < sorted.get(i + 1).first);
      if (alone && extent.slotFile != null && extent.nextDamaged(0) < 0) {
        found.add(extent);
      }
      reached = Math.max(reached, extent.last());
    }
    return found;
  }

  /** Takes a merged run in place of its parts, unless they have all been flushed or moved. */
  void replace(List<Extent> parts, Layout.Placed placed, StoredFile file) {
    int place = extents.indexOf(parts.getLast());
    if (place >= 0) {
      extents.add(place, durable(placed, file, file));
      drop(Set.copyOf(parts)::contains);
    }
  }

  /** At a start, lets go of the parts of merged runs, whose files other topics have kept. */
  void dropMergedExtents() {
    List<Extent> sorted = new ArrayList<>(extents);
    sorted.removeIf(extent -> extent.slotFile == null || !extent.data.shared());
    sorted.sort(
        Comparator.comparingLong(Extent::firstLive).thenComparingLong(it -> -it.data.serial));
    Set<Extent> merged = new HashSet<>();
    Extent cover = null;
    for (Extent extent : sorted) {
      if (cover != null
          && extent.last() <= cover.last()
          && extent.data.serial < cover.data.serial) {
        merged.add(extent);
      } else {
        cover = extent;
      }
    }
    drop(merged::contains);
  }

  /** The side files and copies that hold the sequence or a later one. */
  List<String> filesReaching(long sequence) {
    return extents.stream()
        .filter(extent -> extent.data.standalone() && extent.last() >= sequence)
        .map(extent -> extent.data.name())
        .toList();
  }

  /** Forgets what one of those files holds from a sequence on. */
  void cut(String file, long sequence) {
    Predicate<Extent> reaches =
        extent -> extent.data.name().equals(file) && extent.last() >= sequence;
    drop(reaches.and(extent -> extent.firstLive() >= sequence));
    for (Extent extent : extents.stream().filter(reaches).toList()) {
      int kept = (int) (sequence - extent.first);
      extent.bytes = extent.bytes * kept / extent.count;
      extent.count = kept;
      extent.recount();
    }
  }

  /** Lets go of the segments whose live entries are all in side files. */
  void dropMovedExtents() {
    drop(extent -> extent.data.shared() && firstUnmoved(extent) > extent.last());
  }

  /** The extent's first live entry that no later side file holds. An earlier one may be damaged. */
  long firstUnmoved(Extent pinned) {
    return firstOutside(
        pinned.firstLive(),
        file ->
            file.kind == StoredFile.Kind.SIDE
                && StoredFile.OLDEST_FIRST.compare(file, pinned.data) > 0);
  }

  /** The first sequence from a given one that none of the chosen files holds. */
  private long firstOutside(long from, Predicate<StoredFile> chosen) {
    long sequence = from;
    for (long before = 0; before != sequence; ) {
      before = sequence;
      for (Extent extent : extents) {
        if (extent.first <= sequence && sequence <= extent.last() && chosen.test(extent.data)) {
          sequence = extent.last() + 1;
        }
      }
    }
    return sequence;
  }

  private void drop(Predicate<Extent> dead) {
    extents.removeIf(
        extent -> {
          boolean dropped = dead.test(extent);
          if (dropped) {
            extent.release();
            open = open == extent ? null : open;
          }
          return dropped;
        });
  }
}
