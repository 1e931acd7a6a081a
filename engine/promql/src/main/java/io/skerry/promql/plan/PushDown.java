package io.skerry.promql.plan;

import java.util.List;

/**
 * What a plan may leave to the storage nodes.
 *
 * @param enabled false to leave them only the selectors
 * @param finalized whether the cluster has format level {@link #LEVEL}
 * @param partitionBy labels such that series which agree in all of them, and have any, are scanned
 *     together. Empty if there are none
 * @param replicaLabel the label whose matchers select an HA pair's copies, or an empty text
 */
public record PushDown(
    boolean enabled, boolean finalized, List<String> partitionBy, String replicaLabel) {
  /** From this format level on, every storage node knows joins and {@code anchored}. */
  public static final int LEVEL = 4;

  public static final PushDown NONE = new PushDown(false, true, List.of(), "");
  public static final PushDown UNPARTITIONED = new PushDown(true, true, List.of(), "");

  public PushDown disabled() {
    return new PushDown(false, finalized, List.of(), replicaLabel);
  }
}
