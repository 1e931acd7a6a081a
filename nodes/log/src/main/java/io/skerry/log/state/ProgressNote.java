package io.skerry.log.state;

import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Since;
import io.skerry.logclient.RegionState;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * How far a topic's regions had got, as its leader notes in the object store every few seconds. It
 * exposes a rollback that passes no flush. Any note is true, so a late upload may replace a newer.
 *
 * @param committed a position that the topic has committed, which moves on even while it is idle
 */
public record ProgressNote(
    List<Region> regions, @Since(feature = Feature.NOTED_POSITIONS) Optional<Position> committed) {
  public static final ProgressNote NONE = new ProgressNote(List.of(), Optional.empty());

  private static final StoredFormat<ProgressNote> FORMAT =
      StoredFormat.of("skerry-log-progress", 1, ProgressNote.class);

  public record Region(int id, long epoch, long nextSequence) {
    boolean isAheadOf(RegionState state) {
      return epoch > state.epoch() || nextSequence > state.nextSequence();
    }
  }

  public static ProgressNote of(
      TopicState state, List<Integer> regions, Optional<Position> committed) {
    return new ProgressNote(
        regions.stream()
            .map(id -> new Region(id, state.region(id).epoch(), state.region(id).nextSequence()))
            .toList(),
        committed);
  }

  /** Blocks. */
  public static ProgressNote load(ObjectStore store, int topic) throws IOException {
    return store.get(key(topic)).map(FORMAT::decode).orElse(NONE);
  }

  /** Blocks. */
  public ProgressNote store(ObjectStore store, int topic) throws IOException {
    store.put(key(topic), FORMAT.encode(this));
    return this;
  }

  public static String key(int topic) {
    return "log/progress/" + topic;
  }
}
