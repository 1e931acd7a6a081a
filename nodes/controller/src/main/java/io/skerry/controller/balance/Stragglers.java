package io.skerry.controller.balance;

import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Share;
import io.skerry.controller.placement.MoveQueue;
import io.skerry.controller.process.ControllerContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets each storage node's {@link Share}, and knows whose load has yet to follow it. */
final class Stragglers {
  private static final Logger LOG = LoggerFactory.getLogger(Stragglers.class);

  private final ControllerContext around;
  private final MoveQueue queue;
  private final Set<Member> cut = new LinkedHashSet<>();
  private final Set<Member> grown = new LinkedHashSet<>();

  Stragglers(ControllerContext around, MoveQueue queue) {
    this.around = around;
    this.queue = queue;
  }

  /**
   * Call once a second.
   *
   * @param writesAreLate then only a node that waits for a core is cut, as it may be the cause
   */
  void review(List<Member> nodes, boolean writesAreLate) {
    double[] busy =
        nodes.stream()
            .filter(node -> !node.leads.isEmpty())
            .mapToDouble(node -> node.share.busyPermille())
            .sorted()
            .toArray();
    double usual = busy.length == 0 ? 0 : busy[(busy.length - 1) / 2];
    long now = around.ticks().now();
    for (Member node : nodes) {
      if (mayCut(node, writesAreLate) && node.share.cutIfLate(usual, now)) {
        LOG.warn(
            "storage node {} holds up wide reads, and gets {}% of a node's load",
            node.id(), Math.round(100 * node.share.fraction()));
        cut.add(node);
      } else if (node.share.growIfLevel(usual, now)) {
        grown.add(node);
      }
    }
  }

  private boolean mayCut(Member node, boolean writesAreLate) {
    return !around.liveness().lackedCpu(node.id())
        && (!writesAreLate || around.liveness().starved(node.id()))
        && !(node.share.isReduced() && queue.hasAnyFrom(node));
  }

  List<Member> takeCut() {
    return take(cut);
  }

  List<Member> takeGrown() {
    return take(grown);
  }

  private static List<Member> take(Set<Member> nodes) {
    List<Member> taken = nodes.stream().filter(Member::usable).toList();
    nodes.clear();
    return taken;
  }
}
