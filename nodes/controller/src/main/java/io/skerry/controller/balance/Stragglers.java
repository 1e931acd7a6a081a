package io.skerry.controller.balance;

import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Share;
import io.skerry.controller.placement.Placer;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets each storage node's {@link Share}, and knows whose load has yet to follow it. */
final class Stragglers {
  private static final Logger LOG = LoggerFactory.getLogger(Stragglers.class);

  /** A node that has just come up is slow until its code is compiled. */
  private static final int COLD_TICKS = 30 * Ticks.PER_SECOND;

  /** If more than one node in so many is late, the cause is not theirs. */
  private static final int ONE_IN = 8;

  private final ControllerContext around;
  private final Set<Member> cut = new LinkedHashSet<>();
  private final Set<Member> grown = new LinkedHashSet<>();

  Stragglers(ControllerContext around) {
    this.around = around;
  }

  /**
   * Call once a second.
   *
   * @param writesAreLate then only a node that waits for a core is cut, as it may be the cause
   */
  void review(Placer placer, boolean writesAreLate) {
    List<Member> nodes = placer.nodes();
    double[] busy =
        nodes.stream()
            .filter(node -> !node.leads.isEmpty())
            .mapToDouble(node -> node.share.busyPermille())
            .sorted()
            .toArray();
    double usual = busy.length == 0 ? 0 : busy[(busy.length - 1) / 2];
    long now = around.ticks().now();
    long affected =
        nodes.stream().filter(node -> node.share.isReduced() || node.share.waitsLong()).count();
    boolean few = affected <= Math.ceilDiv(nodes.size(), ONE_IN);
    for (Member node : nodes) {
      if (few && mayCut(node, placer, writesAreLate) && node.share.cutIfLate(usual, now)) {
        LOG.warn(
            "storage node {} holds up wide reads, and gets {}% of a node's load",
            node.id(), Math.round(100 * node.share.fraction()));
        cut.add(node);
      } else if (node.share.growIfLevel(usual, now)) {
        grown.add(node);
      }
    }
  }

  /** Not again before its load has followed the last cut. */
  private boolean mayCut(Member node, Placer placer, boolean writesAreLate) {
    return around.ticks().since(node.presenceChangedAt) > COLD_TICKS
        && !around.liveness().lackedCpu(node.id())
        && (!writesAreLate || around.liveness().starved(node.id()))
        && !(node.share.isReduced() && placer.weight(node) > Imbalance.HEAVY * placer.mean());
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
