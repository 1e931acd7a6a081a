package io.skerry.log.store;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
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

/** Indexes a topic's records by region as they are applied. */
final class TopicIndex implements TopicState.Effects {
  private final TopicRegions regions;
  private final RegionIndex[] byPlace;
  private final Slots slots = new Slots();

  /** The extents whose slots no index file has been given yet. */
  private List<Extent> unwritten = new ArrayList<>();

  private @Nullable StoredFile segment;
  private int arrayToSegment;

  TopicIndex(int topic, TopicRegions regions) {
    this.regions = regions;
    byPlace = new RegionIndex[regions.count()];
    Arrays.setAll(byPlace, place -> new RegionIndex(topic, regions.regionAt(place)));
  }

  List<RegionIndex> all() {
    return Arrays.asList(byPlace);
  }

  @Nullable RegionIndex of(int region) {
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
    if (item.entry().command() instanceof Command.Records(Slice records)) {
      segment = item.segment();
      arrayToSegment = item.end() - records.end();
    }
  }

  @Override
  public void onStored(int place, AppendRecords record) {
    RegionIndex region = byPlace[place];
    long sequence = record.sequence();
    if (sequence <= region.floor()) {
      return;
    }
    StoredFile file = Objects.requireNonNull(segment);
    Extent extent = region.continuing(file, sequence);
    if (extent == null) {
      extent = region.begin(file, sequence);
      unwritten.add(extent);
    }
    int offset = record.entryOffset();
    int length = record.entryLength();
    ByteWriter into = Objects.requireNonNull(extent.slots);
    slots.add(into, offset + arrayToSegment, sequence, record.array(), offset, length);
    extent.count++;
    extent.bytes += length;
  }

  @Override
  public void onFlushed(int place, long sequence) {
    byPlace[place].raiseFloor(sequence);
  }

  /** Closes and returns the live extents that belong in the next index file. */
  List<Extent> takeUnwritten() {
    List<Extent> taken = unwritten;
    unwritten = new ArrayList<>();
    taken.forEach(extent -> extent.region.close());
    taken.removeIf(extent -> !extent.data.extents.contains(extent));
    return taken;
  }
}
