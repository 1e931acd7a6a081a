package io.skerry.api.read;

import io.skerry.promql.function.BucketWindows;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.syntax.Durations;
import io.skerry.series.Selection;
import io.skerry.series.retention.RolledUpTimes;
import java.time.Instant;
import java.util.List;

/** Says where rollups may be coarser than a query asks for. */
final class RollupWarnings {
  private RollupWarnings() {}

  static List<String> of(Fragment fragment, RolledUpTimes rolledUp, String replicaLabel) {
    List<RolledUpTimes.Reach> met = rolledUp.within(fragment.selection());
    if (!met.isEmpty()
        && fragment.matchers().stream().anyMatch(each -> each.name().equals(replicaLabel))) {
      return List.of(
          "points before %s may be rolled up, and rollups have no label %s"
              .formatted(Instant.EPOCH.plusNanos(rolledUp.latestNanos()), replicaLabel));
    }
    return met.stream()
        .filter(reach -> !isExact(fragment.pipeline(), reach))
        .map(RollupWarnings::textOf)
        .toList();
  }

  private static boolean isExact(Pipeline pipeline, RolledUpTimes.Reach reach) {
    return pipeline.use() != Selection.Use.POINTS
        && BucketWindows.areExact(pipeline.source(), reach.resolutionMillis(), reach.untilNanos());
  }

  private static String textOf(RolledUpTimes.Reach reach) {
    return "points before %s may be rolled up to %s, which is coarser than this query asks for, so its values there may be estimates"
        .formatted(
            Instant.EPOCH.plusNanos(reach.untilNanos()),
            Durations.format(reach.resolutionMillis()));
  }
}
