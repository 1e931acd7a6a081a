package io.skerry.api.admin;

import io.skerry.api.read.StoredPoints;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.query.protocol.ReadTask.Filter;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.series.Selection;
import io.skerry.series.retention.RolledUpTimes;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** A rollup is of no one replica, so a delete by the replica label must reach none. */
final class ReplicaRollups {
  private final RolledUpTimes rolledUp;
  private final ReplicaFilters replicas;

  /** The filters that the settings cannot clear, without their conditions on the replica. */
  private final List<Filter> suspects;

  ReplicaRollups(List<Filter> delete, ClusterSettings settings) {
    rolledUp = new RolledUpTimes(settings);
    replicas = ReplicaFilters.of(settings);
    suspects = delete.stream().filter(this::isSuspect).map(this::ofAnyReplica).toList();
  }

  private boolean isSuspect(Filter filter) {
    return replicas.isNamedBy(List.of(filter)) && !rolledUp.within(filter.compile()).isEmpty();
  }

  private Filter ofAnyReplica(Filter filter) {
    return new Filter(
        filter.conditions().stream().filter(each -> !replicas.isOnLabel(each)).toList(),
        filter.minNanos(),
        filter.maxNanos(),
        Selection.Need.LABELS);
  }

  /** Whether the stored label values may lift the objection. */
  boolean needsValues() {
    return suspects.stream().anyMatch(each -> !rolledUp.labelsInDoubt(each.compile()).isEmpty());
  }

  /** By the settings alone. */
  Optional<String> objection() {
    return suspects.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "points before %s may be rolled up, and a rollup is of no one replica; give a later start, or no matcher on %s"
                .formatted(DeleteApi.time(rolledUp.latestNanos()), replicas.label()));
  }

  /** Blocks. */
  Optional<String> objection(StoredPoints points) throws IOException {
    for (Filter suspect : suspects) {
      if (rolledUp.mayBeMetBy(suspect.compile(), label -> points.allValues(suspect, label))) {
        return objection();
      }
    }
    return Optional.empty();
  }
}
