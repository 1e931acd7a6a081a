package io.skerry.controller.admin;

import io.skerry.control.admin.Problem;
import io.skerry.controller.cluster.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * What waits for the object store, and how long writes would last without it. A shuffled request
 * touches every node, so that is until the first disk is full.
 *
 * @param nodes the storage and log nodes that are up
 */
record StoreBacklog(List<Member> nodes) {
  /** Infinite while nothing is written. */
  double secondsLeft() {
    return firstFull().map(node -> (double) secondsLeft(node)).orElse(Double.POSITIVE_INFINITY);
  }

  private Optional<Member> firstFull() {
    return nodes.stream()
        .filter(node -> secondsLeft(node) > 0)
        .min(Comparator.comparingLong(StoreBacklog::secondsLeft));
  }

  private static long secondsLeft(Member node) {
    return Math.max(node.logSecondsLeft, node.storage.secondsLeft());
  }

  Optional<Problem> problem() {
    List<Member> behind =
        nodes.stream()
            .filter(node -> node.storage.spilledBytes() > 0)
            .sorted(Comparator.comparingLong(node -> -node.storage.spilledBytes()))
            .toList();
    if (behind.isEmpty()) {
      return Optional.empty();
    }
    long bytes = behind.stream().mapToLong(node -> node.storage.spilledBytes()).sum();
    int region = behind.getFirst().storage.furthestBehind();
    return Optional.of(
        new Problem(
            false,
            String.format(
                Locale.ROOT,
                "%,d MiB of flushed files wait on the disks of %s.",
                Math.ceilDiv(bytes, 1 << 20),
                Problems.named("storage node", behind.stream().map(Member::id).toList())),
            "Uploads lag or fail"
                + (region < 0 ? "." : ", and region " + region + " is furthest behind.")
                + firstFull().map(StoreBacklog::outlook).orElse(""),
            "Check the object store, and the nodes' links to it. After an outage or a failover,"
                + " this ends by itself."));
  }

  private static String outlook(Member node) {
    long minutes = secondsLeft(node) / 60;
    String time =
        minutes < 2
            ? "under 2 minutes"
            : minutes < 120 ? "about " + minutes + " minutes" : "about " + minutes / 60 + " hours";
    return " With no uploads at all, writes would last %s, until %s is full."
        .formatted(
            time,
            (node.logSecondsLeft > 0 ? "the disk of " : "--spill or the disk of ") + node.id());
  }
}
