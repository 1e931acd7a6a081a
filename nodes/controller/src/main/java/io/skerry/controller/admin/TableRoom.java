package io.skerry.controller.admin;

import io.skerry.control.admin.Problem;
import io.skerry.controller.cluster.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Whether the storage nodes' tables of series have room for their series, now and after a death.
 */
final class TableRoom {
  private static final String COST =
      "Up to 125% they take it from the write buffer, which is flushed sooner. Past that, series"
          + " are logged with all their labels again and again, at many times the bytes.";
  private static final String REMEDY = "Raise --write-buffer, or add storage nodes.";

  /** The largest tables first. */
  private final List<Member> nodes;

  TableRoom(List<Member> usable) {
    nodes =
        usable.stream()
            .filter(node -> node.storage.tableLimit() > 0)
            .sorted(Comparator.comparingLong(node -> -node.storage.tableBytes()))
            .toList();
  }

  /** Of the fullest node, once it has its share of the largest other. Above 1 some do not fit. */
  double fillAfterDeath() {
    return nodes.stream().mapToDouble(node -> fill(node, inheritance(node))).max().orElse(0);
  }

  private long inheritance(Member heir) {
    return nodes.stream()
        .filter(node -> !node.equals(heir))
        .findFirst()
        .map(dead -> dead.storage.tableBytes() / (nodes.size() - 1))
        .orElse(0L);
  }

  private static double fill(Member node, long addedBytes) {
    return (double) (node.storage.tableBytes() + addedBytes) / (double) node.storage.tableLimit();
  }

  Optional<Problem> problem() {
    List<Member> over = nodes.stream().filter(node -> fill(node, 0) > 1).toList();
    if (!over.isEmpty()) {
      return Optional.of(
          new Problem(
              false,
              "The series on %s have outgrown their tables."
                  .formatted(
                      Problems.named(
                          "storage node", over.stream().map(Member::id).sorted().toList())),
              "On %s they need %d%% of the room. %s"
                  .formatted(over.getFirst().id(), percent(fill(over.getFirst(), 0)), COST),
              REMEDY));
    }
    double fill = fillAfterDeath();
    return fill <= 1
        ? Optional.empty()
        : Optional.of(
            new Problem(
                false,
                "If one storage node dies, the others' series will outgrow their tables.",
                "They would need %d%% of the room. %s".formatted(percent(fill), COST),
                REMEDY));
  }

  private static int percent(double share) {
    return (int) Math.ceil(100 * share);
  }
}
