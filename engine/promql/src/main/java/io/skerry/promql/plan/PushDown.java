package io.skerry.promql.plan;

import io.skerry.promql.model.TypeLabels;
import java.util.List;

/**
 * What a plan may leave to the storage nodes.
 *
 * @param enabled false to leave them only the selectors
 * @param partitionBy labels such that series which agree in all of them, and have any, are scanned
 *     together. Empty if there are none
 * @param replicaLabel the label whose matchers select an HA pair's copies, or an empty text
 * @param joinsByKey false once such a join has met {@link TypeLabels}
 */
public record PushDown(
    boolean enabled, List<String> partitionBy, String replicaLabel, boolean joinsByKey) {

  public static final PushDown NONE = new PushDown(false, List.of(), "");
  public static final PushDown UNPARTITIONED = new PushDown(true, List.of(), "");

  public PushDown(boolean enabled, List<String> partitionBy, String replicaLabel) {
    this(enabled, partitionBy, replicaLabel, true);
  }

  public PushDown withoutJoinsByKey() {
    return new PushDown(enabled, partitionBy, replicaLabel, false);
  }

  /** A join in a region holds one side's series there. */
  public PushDown withoutJoins() {
    return new PushDown(enabled, List.of(), replicaLabel, false);
  }

  public PushDown disabled() {
    return new PushDown(false, List.of(), replicaLabel);
  }
}
