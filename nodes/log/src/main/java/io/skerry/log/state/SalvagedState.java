package io.skerry.log.state;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.logclient.AppendRecords;
import io.skerry.logclient.Owner;
import io.skerry.logclient.RegionState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A state that goes on with entries from behind a stretch of the log that is lost. A record names
 * its own epoch and sequence, so each region gets those that its latest owner could have built on,
 * and has a gap where some are lost.
 *
 * <p>A checkpoint in those entries may have been fenced by a lost claim, so none counts. A region
 * that has flushed meanwhile gets its manifest from the baseline, after a {@link ReplayQuestion}.
 */
public final class SalvagedState {
  /** Consecutive entries of a region, each as a varint length and its bytes. */
  public record Run(int region, long from, ByteWriter entries) {}

  /**
   * A record, and where in the log it is.
   *
   * @param judged whether it is known to count, if that position is committed
   */
  private record Appended(long epoch, Slice entry, Position position, boolean judged) {}

  private static final class Region {
    final RegionState before;
    final NavigableMap<Long, Appended> entries = new TreeMap<>();
    long epoch;
    Owner owner;

    /** The first sequence that a lost claim may have fenced, unless its record is judged. */
    long doubtfulFrom;

    /**
     * Whether its owner's first record, which shows where the earlier owner's end, is yet to come.
     */
    boolean awaitsFirst;

    boolean firstMissed;

    Region(RegionState before) {
      this.before = before;
      epoch = before.epoch();
      owner = before.owner();
    }

    /** If the claim of this epoch is lost, the earlier owner's records may have been fenced. */
    void reach(long later) {
      if (later > epoch) {
        entries.tailMap(doubtfulFrom).values().removeIf(it -> !it.judged);
        firstMissed = !entries.isEmpty();
        epoch = later;
        owner = Owner.NONE;
      }
    }

    /** A record that lies beyond a later owner's was refused, for the gap before it. */
    void dropRefused() {
      long latest = 0;
      for (var each = entries.values().iterator(); each.hasNext(); ) {
        long of = each.next().epoch;
        if (of < latest) {
          each.remove();
        }
        latest = Math.max(latest, of);
      }
    }

    RegionState after() {
      long next = entries.isEmpty() ? before.nextSequence() : entries.lastKey() + 1;
      return new RegionState(epoch, owner, next, before.checkpoint());
    }
  }

  private final Snapshot base;
  private final long lastIndex;
  private final Map<Integer, Region> regions = new LinkedHashMap<>();

  /** The ids are those of the snapshot's regions, in its order. */
  public SalvagedState(Snapshot base, List<Integer> ids, List<Patchwork.Piece> pieces) {
    this.base = base;
    for (int place = 0; place < ids.size(); place++) {
      regions.put(ids.get(place), new Region(base.regions().get(place)));
    }
    long last = baseIndex();
    boolean behindGap = false;
    for (Patchwork.Piece piece : pieces) {
      if (piece.index() > baseIndex() && piece.entry().term() >= base.position().term()) {
        if (piece.index() > last + 1) {
          behindGap = true;
          regions.values().forEach(region -> region.firstMissed |= region.awaitsFirst);
        }
        last = piece.index();
        if (piece.entry().command() instanceof Command.Appends appends) {
          append(appends, piece.position(), behindGap);
        } else if (piece.entry().command() instanceof Command.Claim claim) {
          claim(claim);
        }
      }
    }
    lastIndex = last;
    regions.values().forEach(Region::dropRefused);
  }

  /** The last of the log's own entries that it builds on. */
  public long baseIndex() {
    return base.position().index();
  }

  private void append(Command.Appends appends, Position position, boolean behindGap) {
    boolean judged = appends instanceof Command.JudgedRecords;
    AppendRecords record = new AppendRecords();
    for (record.reset(appends.records()); record.next(); ) {
      Region region = regions.get(record.region());
      if (region != null && record.epoch() >= region.epoch && !isBlanked(record.entry())) {
        region.reach(record.epoch());
        region.awaitsFirst = false;
        if (record.sequence() >= region.before.nextSequence()) {
          region.entries.put(
              record.sequence(), new Appended(record.epoch(), record.entry(), position, judged));
          region.doubtfulFrom = behindGap ? region.doubtfulFrom : region.entries.lastKey() + 1;
        }
      }
    }
  }

  /** See {@link TopicState#applyAndBlank}. */
  private static boolean isBlanked(Slice entry) {
    return IntStream.range(entry.offset(), entry.end()).allMatch(at -> entry.array()[at] == 0);
  }

  private void claim(Command.Claim claim) {
    Region region = regions.get(claim.region());
    if (region != null && claim.expectedEpoch() >= region.epoch) {
      region.reach(claim.expectedEpoch());
      region.epoch++;
      region.awaitsFirst = true;
      region.owner = claim.owner();
    }
  }

  /**
   * Keeps only the records that a later state has stored for certain, and not flushed. An owner
   * sends the same bytes for a sequence each time, so any copy of the present one's will do.
   */
  public void keepThoseStoredBy(TopicState state) {
    Snapshot committed = state.snapshot();
    regions.forEach(
        (id, region) -> {
          RegionState now = state.region(id);
          boolean earlierCount =
              region.epoch == now.epoch()
                  && (!region.awaitsFirst || lastIndex >= state.applied().index())
                  && !region.firstMissed;
          region.entries.headMap(now.checkpoint().sequence(), true).clear();
          region.entries.tailMap(now.nextSequence()).clear();
          region
              .entries
              .values()
              .removeIf(
                  it ->
                      it.epoch != now.epoch()
                          && !earlierCount
                          && !(it.judged && committed.commits(it.position)));
        });
  }

  public List<Run> runs() {
    List<Run> runs = new ArrayList<>();
    regions.forEach(
        (id, region) ->
            region.entries.forEach(
                (sequence, appended) -> {
                  if (!region.entries.containsKey(sequence - 1)) {
                    runs.add(new Run(id, sequence, new ByteWriter()));
                  }
                  runs.getLast().entries.writeSized(appended.entry);
                }));
    return runs;
  }

  /** The state, as the one entry of a term that no leader has. */
  public Snapshot snapshot(long term) {
    return new Snapshot(
        new Position(term, base.position().index() + 1),
        base.lineage().termEnds(),
        base.membership(),
        regions.values().stream().map(Region::after).toList());
  }
}
