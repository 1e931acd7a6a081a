package io.skerry.log.state;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.logclient.RegionState;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * A topic's committed state. The unflushed entries that it implies travel apart from it, region by
 * region, so that a replica fetches only those it lacks.
 *
 * @param termEnds the last committed position of each of the latest terms before the position's
 * @param regions in the order of {@link TopicRegions}
 */
public record Snapshot(
    Position position, List<Position> termEnds, Membership membership, List<RegionState> regions) {
  public static Snapshot initial(ClusterSpec cluster, int topic) {
    return new Snapshot(
        Position.START,
        List.of(),
        Membership.founding(cluster, topic),
        Collections.nCopies(TopicRegions.of(cluster, topic).count(), RegionState.INITIAL));
  }

  public Lineage lineage() {
    return new Lineage(Stream.concat(termEnds.stream(), Stream.of(position)).toList());
  }

  /** Whether this shows that the entry at a position, and so all before it, is committed. */
  public boolean commits(Position entry) {
    return lineage().termEnds().stream()
        .anyMatch(end -> end.term() == entry.term() && end.index() >= entry.index());
  }
}
