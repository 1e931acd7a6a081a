package io.skerry.log.store;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.log.state.Command;
import io.skerry.log.state.Snapshot;
import io.skerry.log.state.TopicRegions;
import io.skerry.log.state.TopicState;
import io.skerry.logclient.AppendRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Indexes a topic's records by region. They are noted in one array as they are applied, and sorted
 * out to their regions in bulk when someone looks, since reaching a region for each record costs
 * several cache misses. Those of a segment that is regrouped go to the {@link Regrouper}, and the
 * others get slots.
 */
final class TopicIndex implements TopicState.Effects {
  private static final int MAX_NOTES = 1 << 14;

  private final TopicRegions regions;
  private final RegionIndex[] byPlace;
  private final Regrouper regrouper;
  private final Slots checksums = new Slots();

  /** For each record not yet sorted out, all of which lie in {@link #segment}: its slot. */
  private final ByteWriter notedSlots = new ByteWriter();

  private int[] notedPlaces = new int[16];
  private long[] notedSequences = new long[16];
  private int notes;

  /** The extents that no image has been given yet. */
  private List<Extent> unwritten = new ArrayList<>();

  private @Nullable StoredFile segment;
  private int arrayToSegment;

  TopicIndex(int topic, TopicRegions regions) {
    this.regions = regions;
    byPlace = new RegionIndex[regions.count()];
    regrouper = new Regrouper(byPlace);
    Arrays.setAll(byPlace, place -> new RegionIndex(topic, regions.regionAt(place)));
  }

  List<RegionIndex> all() {
    sortOut();
    return unsorted();
  }

  /** Their floors are up to date, but they may lack the last half second of entries. */
  List<RegionIndex> unsorted() {
    return Arrays.asList(byPlace);
  }

  @Nullable RegionIndex of(int region) {
    sortOut();
    int place = regions.placeOf(region);
    return place < 0 ? null : byPlace[place];
  }

  void raiseFloors(Snapshot snapshot) {
    for (int place = 0; place < byPlace.length; place++) {
      byPlace[place].raiseFloor(snapshot.regions().get(place).checkpoint().sequence());
    }
  }

  /** Says where the records that are applied next lie. */
  void locate(Tail.Item item) {
    if (item.entry().command() instanceof Command.Appends appends) {
      if (item.segment() != segment) {
        sortOut();
        segment = item.segment();
      }
      arrayToSegment = item.end() - appends.records().end();
    }
  }

  @Override
  public void onStored(int place, AppendRecords record) {
    StoredFile file = Objects.requireNonNull(segment);
    file.entries++;
    file.entryBytes += record.entryLength();
    if (file.regroupedIn == null) {
      note(place, record);
    } else {
      if (!regrouper.takes(place, record)) {
        sortOut();
      }
      regrouper.note(place, record);
    }
  }

  private void note(int place, AppendRecords record) {
    if (notes == MAX_NOTES) {
      sortOut();
    } else if (notes == notedPlaces.length) {
      notedPlaces = Arrays.copyOf(notedPlaces, 2 * notes);
      notedSequences = Arrays.copyOf(notedSequences, 2 * notes);
    }
    notedPlaces[notes] = place;
    notedSequences[notes++] = record.sequence();
    int offset = record.entryOffset();
    checksums.add(
        notedSlots,
        offset + arrayToSegment,
        record.sequence(),
        record.array(),
        offset,
        record.entryLength());
  }

  void sortOut() {
    if (segment != null && segment.regroupedIn != null) {
      regrouper.sortOut(segment, segment.regroupedIn, unwritten);
    }
    for (int note = 0; note < notes; note++) {
      RegionIndex region = byPlace[notedPlaces[note]];
      long sequence = notedSequences[note];
      if (sequence > region.floor()) {
        Extent extent = extentFor(region, sequence);
        Objects.requireNonNull(extent.slots)
            .write(notedSlots.array(), note * Slots.BYTES, Slots.BYTES);
        extent.count++;
        extent.bytes += Slots.length(notedSlots.array(), note);
        extent.recount();
      }
    }
    notes = 0;
    notedSlots.reset();
  }

  private Extent extentFor(RegionIndex region, long sequence) {
    StoredFile file = Objects.requireNonNull(segment);
    Extent extent = region.continuing(file, sequence);
    if (extent == null) {
      extent = region.begin(file, sequence);
      unwritten.add(extent);
    }
    return extent;
  }

  @Override
  public void onFlushed(int place, long sequence) {
    byPlace[place].raiseFloor(sequence);
  }

  /** Closes and returns the live extents that belong in the next image. */
  List<Extent> takeUnwritten() {
    sortOut();
    List<Extent> taken = unwritten;
    unwritten = new ArrayList<>();
    regrouper.closeExtents();
    taken.forEach(extent -> extent.region.close());
    taken.removeIf(Extent::released);
    return taken;
  }
}
