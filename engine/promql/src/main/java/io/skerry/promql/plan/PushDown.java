package io.skerry.promql.plan;

import io.skerry.promql.function.RangeCall;
import io.skerry.promql.model.TypeLabels;
import java.util.List;

/**
 * What a plan may leave to the storage nodes.
 *
 * @param enabled false to leave them only the selectors
 * @param partitionBy labels such that series which agree in all of them, and have any, are scanned
 *     together. Empty if there are none
 * @param replicaLabel the label whose matchers select an HA pair's copies, or an empty text
 * @param anchorsAnywhere whether they all know {@link RangeCall#anchorsAnywhere} and {@link
 *     RangeCall#aheadMillis}
 * @param joinsByKey false once such a join has met {@link TypeLabels}
 */
public record PushDown(
    boolean enabled,
    List<String> partitionBy,
    String replicaLabel,
    boolean anchorsAnywhere,
    boolean joinsByKey) {

  public static final PushDown NONE = new PushDown(false, List.of(), "");
  public static final PushDown UNPARTITIONED = new PushDown(true, List.of(), "");

  /** For storage nodes that are all of this release. */
  public PushDown(boolean enabled, List<String> partitionBy, String replicaLabel) {
    this(enabled, partitionBy, replicaLabel, true);
  }

  public PushDown(
      boolean enabled, List<String> partitionBy, String replicaLabel, boolean anchorsAnywhere) {
    this(enabled, partitionBy, replicaLabel, anchorsAnywhere, true);
  }

  public PushDown withoutJoinsByKey() {
    return new PushDown(enabled, partitionBy, replicaLabel, anchorsAnywhere, false);
  }

  public PushDown disabled() {
    return new PushDown(false, List.of(), replicaLabel, anchorsAnywhere);
  }
}
