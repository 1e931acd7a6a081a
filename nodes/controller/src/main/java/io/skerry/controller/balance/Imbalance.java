package io.skerry.controller.balance;

import io.skerry.controller.cluster.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For how long each node's load has been away from the mean. It counts for each node by itself,
 * since among many nodes noise puts one or another outside the band at any moment.
 */
final class Imbalance {
  /** A node outside these shares of the mean, for some seconds running, is uneven. */
  static final double HEAVY = 1.10;

  private static final double LIGHT = 0.75;
  private static final int SECONDS_UNEVEN = 4;

  /** It is urgent if it stays outside these for longer than a run of operators' moves explains. */
  private static final double FAR_HEAVY = 1.5;

  private static final double FAR_LIGHT = 0.5;
  private static final int SECONDS_FAR = 30;

  /** A node this light, such as one that was just added, is urgent as soon as it is uneven. */
  private static final double NEARLY_EMPTY = 0.2;

  private record Streak(double share, int secondsUneven, int secondsFar) {
    static final Streak NONE = new Streak(1, 0, 0);

    Streak next(double nextShare) {
      return new Streak(
          nextShare,
          nextShare > HEAVY || nextShare < LIGHT ? secondsUneven + 1 : 0,
          nextShare > FAR_HEAVY || nextShare < FAR_LIGHT ? secondsFar + 1 : 0);
    }
  }

  private Map<Member, Streak> streaks = new HashMap<>();

  /** Call once a second. */
  void observe(Map<Member, Double> weights) {
    double mean = BalancePlan.mean(weights);
    Map<Member, Streak> next = HashMap.newHashMap(weights.size());
    weights.forEach((node, weight) -> next.put(node, streak(node).next(weight / mean)));
    streaks = next;
  }

  List<Member> uneven(List<Member> nodes) {
    return nodes.stream().filter(node -> streak(node).secondsUneven >= SECONDS_UNEVEN).toList();
  }

  boolean urgent(Member node) {
    return streak(node).secondsFar >= SECONDS_FAR || streak(node).share < NEARLY_EMPTY;
  }

  private Streak streak(Member node) {
    return streaks.getOrDefault(node, Streak.NONE);
  }
}
