package io.skerry.log;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Owner;
import io.skerry.logclient.RegionState;
import io.skerry.testkit.SimWorld;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** All that clients were told, checked as it arrives: no later answer may contradict it. */
final class History {
  private static final class Region {
    final Map<Long, Long> epochBySequence = new HashMap<>();
    final Map<Long, Owner> ownerByEpoch = new HashMap<>();
    final Map<Long, Checkpoint> checkpointByVersion = new HashMap<>();
    long epoch;
    long sequence;
    long checkpointVersion;
  }

  private final SimWorld world;
  private final Map<Integer, Region> regions = new HashMap<>();

  History(SimWorld world) {
    this.world = world;
  }

  /** An entry that names its own place, and whose every byte can be checked. */
  static Slice entry(int region, long epoch, long sequence, int padding) {
    ByteWriter out = new ByteWriter(padding + 16);
    out.writeVarInt(region);
    out.writeVarLong(epoch);
    out.writeVarLong(sequence);
    int start = out.size();
    Arrays.fill(out.reserve(padding), start, start + padding, (byte) (sequence | 1));
    out.setSize(start + padding);
    return out.slice();
  }

  private Region of(int region) {
    return regions.computeIfAbsent(region, _ -> new Region());
  }

  long epoch(int region) {
    return of(region).epoch;
  }

  long sequence(int region) {
    return of(region).sequence;
  }

  void onCommitted(int region, long epoch, long sequence) {
    Region known = of(region);
    agree(known.epochBySequence, sequence, epoch, "entry of region " + region);
    known.sequence = Math.max(known.sequence, sequence);
  }

  void onRead(int region, long sequence, Slice entry) {
    ByteReader in = new ByteReader(entry);
    in.readVarInt();
    long epoch = in.readVarLong();
    in.readVarLong();
    check(
        entry.equals(entry(region, epoch, sequence, in.remaining())),
        "wrong bytes at " + sequence + " of region " + region);
    onCommitted(region, epoch, sequence);
  }

  void onState(int region, RegionState state) {
    Region known = of(region);
    agree(known.ownerByEpoch, state.epoch(), state.owner(), "owner of region " + region);
    onCheckpoint(region, state.checkpoint());
    known.epoch = Math.max(known.epoch, state.epoch());
    known.sequence = Math.max(known.sequence, state.nextSequence() - 1);
  }

  void onCheckpoint(int region, Checkpoint checkpoint) {
    Region known = of(region);
    agree(known.checkpointByVersion, checkpoint.version(), checkpoint, "checkpoint of " + region);
    known.checkpointVersion = Math.max(known.checkpointVersion, checkpoint.version());
  }

  /** A check that a state is no older than anything that has been told by now. */
  Consumer<RegionState> freshness(int region) {
    Region known = of(region);
    long epoch = known.epoch;
    long sequence = known.sequence;
    long version = known.checkpointVersion;
    return state ->
        check(
            state.epoch() >= epoch
                && state.nextSequence() > sequence
                && state.checkpoint().version() >= version,
            "region %d fell from epoch %d, sequence %d, checkpoint %d to %s"
                .formatted(region, epoch, sequence, version, state));
  }

  private <T> void agree(Map<Long, T> told, long key, T value, String what) {
    T before = told.putIfAbsent(key, value);
    if (before != null && !before.equals(value)) {
      throw world.failure(what + " at " + key + " was " + before + " and is now " + value);
    }
  }

  void check(boolean holds, String otherwise) {
    if (!holds) {
      throw world.failure(otherwise);
    }
  }
}
