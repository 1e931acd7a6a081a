package io.skerry.log.store;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.Disk;
import io.skerry.log.state.SalvagedState;
import io.skerry.logclient.RegionState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjLongConsumer;

/** One region's unflushed entries on the disk of a stopped log node. Calls block. */
public final class UnflushedEntries {
  private static final int PAGE_BYTES = 1 << 20;
  private static final int PAGE_ENTRIES = 1 << 12;

  private final Disk disk;
  private final RegionIndex index;
  private final RegionState state;
  private final List<SalvagedState.Run> behindDamage;

  private UnflushedEntries(
      Disk disk, RegionIndex index, RegionState state, List<SalvagedState.Run> runs) {
    this.disk = disk;
    this.index = index;
    this.state = state;
    behindDamage = runs.stream().filter(run -> run.region() == index.region()).toList();
  }

  /**
   * Every region of the disk's topics. The disk is tidied as at a start, and each log counts to its
   * end, since the last entries may have been acknowledged.
   */
  public static List<UnflushedEntries> load(Disk disk, ClusterSpec cluster) throws IOException {
    List<UnflushedEntries> regions = new ArrayList<>();
    for (TopicLog log : DiskContents.load(disk, cluster, LogSettings.defaults()).topics.values()) {
      Optional<SalvagedState> graft = log.remnant().map(it -> it.graftOn(log));
      log.commit(
          graft.map(SalvagedState::baseIndex).orElse(log.lastIndex()), TopicLog.Listener.NONE);
      List<SalvagedState.Run> runs = graft.map(SalvagedState::runs).orElse(List.of());
      for (RegionIndex index : log.regions()) {
        regions.add(new UnflushedEntries(disk, index, log.state().region(index.region()), runs));
      }
    }
    return regions;
  }

  public int region() {
    return index.region();
  }

  public RegionState state() {
    return state;
  }

  /** Gives the sound entries with their sequences, in order. */
  public void forEach(ObjLongConsumer<Slice> sink) throws IOException {
    long last = state.nextSequence() - 1;
    for (long sequence = index.floor() + 1; sequence <= last; ) {
      Slice page = read(sequence, last);
      sequence = page.length() == 0 ? index.gapEnd(sequence, last) + 1 : give(page, sequence, sink);
    }
    behindDamage.forEach(run -> give(run.entries().slice(), run.from(), sink));
  }

  /** Returns the sequence after the last. */
  private static long give(Slice entries, long first, ObjLongConsumer<Slice> sink) {
    long sequence = first;
    for (ByteReader in = new ByteReader(entries); in.hasRemaining(); sequence++) {
      sink.accept(in.readSized(), sequence);
    }
    return sequence;
  }

  private Slice read(long from, long until) throws IOException {
    PageBuilder page = new PageBuilder(PAGE_BYTES, Integer.MAX_VALUE);
    Extent extent = index.find(from);
    if (extent instanceof MemoryExtent inMemory) {
      inMemory.copyTo(page, from, until);
    } else if (extent != null) {
      int count = (int) Math.min(Math.min(until, extent.last()) - from + 1, PAGE_ENTRIES);
      new DiskRead(disk::open, page).run(List.of(DiskRead.Piece.of(extent, from, count)));
    }
    return page.entries();
  }
}
