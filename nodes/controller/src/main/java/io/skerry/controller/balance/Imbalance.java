package io.skerry.controller.balance;

import io.skerry.controller.cluster.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * For how long each node's load has been away from the mean. It counts for each node by itself,
 * since among many nodes noise puts one or another outside the band at any moment.
 *
 * <p>Load that comes in a few large requests, as back-fill does, puts many nodes outside it by
 * chance, and others by the time that their regions have moved. So the band is widened to what the
 * usual node's jitter explains.
 *
 * <p>A difference that is real may still pass before its mending has paid. So the smaller it is,
 * the longer it must have lasted, and it counts for nothing while the traffic is fading.
 */
final class Imbalance {
  /** A node outside these shares of the mean, for some seconds running, is uneven. */
  static final double HEAVY = 1.10;

  private static final double LIGHT = 0.75;
  private static final int SECONDS_UNEVEN = 4;

  /** A few moves cost about as much CPU time as this much load. */
  private static final double WORTH_MOVING_BYTES = 16 << 20;

  /** A difference that has lasted this long is mended, however little it has come to. */
  private static final int SECONDS_LASTING = 45;

  /** It is urgent if it stays outside these for longer than a run of operators' moves explains. */
  private static final double FAR_HEAVY = 1.5;

  private static final double FAR_LIGHT = 0.5;
  private static final int SECONDS_FAR = 30;

  /** A node this light, such as one that was just added, is urgent as soon as it is uneven. */
  private static final double NEARLY_EMPTY = 0.2;

  /** Jitter is remembered for about as long as a node remembers its load. */
  private static final double MEMORY_SECONDS = 15;

  /** Traffic is fading while it is under this share of the smoothed load. */
  private static final double FADING = 0.25;

  /** Chance seldom takes any of a thousand nodes this many standard deviations from the mean. */
  private static final double DEVIATIONS = 4;

  /** A move has shown in a node's load, and in the change of that, after this long. */
  private static final int SECONDS_TO_REPORT = 3;

  /**
   * One node's share of the mean load.
   *
   * @param change since the second before
   * @param jitter the mean square by which a change differs from the last, which no trend adds to
   * @param unevenBytes what its distance from the mean has come to while it has been uneven
   */
  private record Streak(
      double share,
      double change,
      double jitter,
      int regions,
      int secondsStill,
      int secondsUneven,
      double unevenBytes,
      int secondsFar) {
    static final Streak NONE = new Streak(1, 0, 0, 0, 0, 0, 0, 0);

    /** A change of its regions, or of the number of nodes, is a step in its share and no chance. */
    Streak next(double nextShare, int nextRegions, Second second) {
      double nextChange = nextShare - share;
      int still = nextRegions == regions && second.sameNodes ? secondsStill + 1 : 0;
      double surprise = still > SECONDS_TO_REPORT ? nextChange - change : 0;
      boolean real = Math.abs(nextShare - 1) > second.chance || nextShare < NEARLY_EMPTY;
      boolean far = real && (nextShare > FAR_HEAVY || nextShare < FAR_LIGHT);
      boolean uneven = far || (real && !second.fading && (nextShare > HEAVY || nextShare < LIGHT));
      return new Streak(
          nextShare,
          nextChange,
          jitter + surprise * surprise / MEMORY_SECONDS - jitter * second.renewed,
          nextRegions,
          still,
          uneven ? secondsUneven + 1 : 0,
          uneven ? unevenBytes + Math.abs(nextShare - 1) * second.mean : 0,
          far ? secondsFar + 1 : 0);
    }

    boolean isWorthMending(boolean pressed) {
      return secondsUneven >= SECONDS_UNEVEN
          && (pressed
              || secondsFar > 0
              || unevenBytes > WORTH_MOVING_BYTES
              || secondsUneven >= SECONDS_LASTING);
    }
  }

  /**
   * What holds for all nodes.
   *
   * @param chance how far from the mean a share may lie by chance
   * @param renewed the part of the loads that is new. When traffic stops, the shares keep what
   *     chance made of them, so the jitter must stay too
   * @param fading whether the mean is mostly what is left of earlier traffic
   */
  private record Second(
      double mean, double chance, double renewed, boolean fading, boolean sameNodes) {}

  private Map<Member, Streak> streaks = new HashMap<>();
  private double lastMean;

  /** Call once a second. */
  void observe(Map<Member, Double> weights, double mean) {
    double keptLoad = lastMean * StrictMath.exp(-1 / MEMORY_SECONDS);
    double renewed = Math.clamp(1 - keptLoad / mean, 0, 1 / MEMORY_SECONDS);
    var second =
        new Second(
            mean,
            DEVIATIONS * usualDeviation(),
            renewed,
            renewed < FADING / MEMORY_SECONDS,
            weights.size() == streaks.size());
    Map<Member, Streak> next = HashMap.newHashMap(weights.size());
    weights.forEach(
        (node, weight) ->
            next.put(node, streak(node).next(weight / mean, node.leads.size(), second)));
    streaks = next;
    lastMean = mean;
  }

  /**
   * Of the median node's share. A change has half of the jitter's variance, and a decaying mean has
   * that of so many changes as half its memory.
   */
  private double usualDeviation() {
    double[] jitters = streaks.values().stream().mapToDouble(Streak::jitter).sorted().toArray();
    return jitters.length == 0
        ? 0
        : Math.sqrt(jitters[(jitters.length - 1) / 2] * MEMORY_SECONDS / 4);
  }

  /** Those worth mending. One that is pressed for memory need not show that its load will last. */
  List<Member> uneven(List<Member> nodes, Predicate<Member> pressed) {
    return nodes.stream().filter(node -> streak(node).isWorthMending(pressed.test(node))).toList();
  }

  boolean urgent(Member node) {
    return streak(node).secondsFar >= SECONDS_FAR || streak(node).share < NEARLY_EMPTY;
  }

  private Streak streak(Member node) {
    return streaks.getOrDefault(node, Streak.NONE);
  }
}
