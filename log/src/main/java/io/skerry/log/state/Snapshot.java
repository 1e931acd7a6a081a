package io.skerry.log.state;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.logclient.RegionState;
import java.util.Collections;
import java.util.List;

/**
 * A topic's committed state. The unflushed entries that it implies travel apart from it, region by
 * region, so that a replica fetches only those it lacks.
 *
 * @param regions in the order of {@link TopicRegions}
 */
public record Snapshot(Position position, Membership membership, List<RegionState> regions) {
  public static Snapshot initial(ClusterSpec cluster, int topic) {
    return new Snapshot(
        Position.START,
        Membership.founding(cluster, topic),
        Collections.nCopies(TopicRegions.of(cluster, topic).count(), RegionState.INITIAL));
  }
}
