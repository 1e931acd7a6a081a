package io.skerry.log.raft;

import io.skerry.log.state.Lineage;
import io.skerry.log.state.Position;
import io.skerry.log.state.Snapshot;
import io.skerry.log.store.TopicLog;
import io.skerry.logclient.RegionState;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * What a {@link Fork} needs to know of a log.
 *
 * @param committed the last position that its replica knows to be committed
 * @param lineage that of the whole log
 * @param nextSequences each region's, once the whole log is applied
 */
public record Outline(Position committed, Lineage lineage, long[] nextSequences) {
  static Outline of(TopicLog log) {
    Snapshot whole = log.projected().snapshot();
    return new Outline(
        log.state().applied(),
        whole.lineage(),
        whole.regions().stream().mapToLong(RegionState::nextSequence).toArray());
  }

  long entries() {
    return Arrays.stream(nextSequences).sum();
  }

  boolean isAheadAnywhereOf(Outline other) {
    return IntStream.range(0, nextSequences.length)
        .anyMatch(place -> nextSequences[place] > other.nextSequences[place]);
  }
}
