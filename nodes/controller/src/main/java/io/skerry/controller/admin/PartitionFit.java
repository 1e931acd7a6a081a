package io.skerry.controller.admin;

import io.skerry.control.admin.Problem;
import io.skerry.controller.cluster.Member;
import java.util.ArrayList;
import java.util.List;

/**
 * Whether the partition labels suit the data.
 *
 * @param nodes the storage nodes that are up
 */
record PartitionFit(List<String> labels, List<Member> nodes) {
  /** Tables this small hold some thousands of series, which need no spreading. */
  private static final long FEW_SERIES_BYTES = 1 << 20;

  /** Chance, or a few stray rows, do not give so large a lead. */
  private static final int CLEAR_LEAD = 32;

  private static final String REMEDY =
      "A cluster keeps its --partition-by. To change it, copy the data to a new cluster with skerry"
          + " export and skerry import.";

  List<Problem> problems() {
    List<Problem> found = new ArrayList<>();
    String named = Problems.named("partition label", labels);
    if (nodes.stream().mapToInt(node -> node.storage.unlabelledLead()).sum() >= CLEAR_LEAD) {
      found.add(
          new Problem(
              false,
              "Most of the series that are being written lack the " + named + ".",
              "A label may be misspelt, or senders leave it out. Queries for those series must ask"
                  + " every region.",
              "Have the senders add it. " + REMEDY));
    }
    int empty = nodes.stream().mapToInt(node -> node.storage.emptyRegions()).sum();
    int led = nodes.stream().mapToInt(node -> node.leads.size()).sum();
    if (!labels.isEmpty()
        && 2 * empty > led
        && nodes.stream().mapToLong(node -> node.storage.tableBytes()).sum() > FEW_SERIES_BYTES) {
      found.add(
          new Problem(
              false,
              "%d of %d regions are empty, so the load cannot be spread evenly."
                  .formatted(empty, led),
              "There are too few different values of the " + named + ".",
              "If more values are to come, this ends by itself. " + REMEDY));
    }
    return found;
  }
}
