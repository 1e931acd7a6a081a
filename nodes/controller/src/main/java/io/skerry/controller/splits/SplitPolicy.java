package io.skerry.controller.splits;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.Problem;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.cluster.RegionMap;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.cluster.Surveys;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides which regions to split unasked: those that are too hot, and the widest while there are
 * too few for the nodes. It surveys two nodes a second, whatever the cluster's size.
 */
public final class SplitPolicy {
  /** Leaves the other half of the splits that may run at once to operators. */
  private static final int MAX_UNFINISHED = Splitter.MAX_UNFINISHED / 2;

  private static final int MAX_REGIONS_PER_NODE = 80;
  private static final int SMALL_CLUSTER_NODES = 3;

  /** A shortage or a heat must last this long, since a split cannot be undone. */
  private static final int PATIENCE_TICKS = 10 * Ticks.PER_SECOND;

  /** A region is hot if it passes all three: a rate, and two comparisons with the others. */
  private static final long HOT_BYTES_PER_SECOND = 1 << 20;

  private static final double HOT_SHARE_OF_MEAN_NODE = 0.25;
  private static final double HOT_TIMES_OTHER_REGIONS = 3;

  /** Nodes with more regions are asked less often, since both loops look at each. */
  private static final int SURVEYED_PER_SECOND = 4_000;

  private final ControllerContext around;
  private final Roster roster;
  private final RegionMap regions;
  private final Surveys surveys;
  private final Splitter splitter;
  private long enoughAt;
  private long surveyAt;
  private int turn;

  public SplitPolicy(
      ControllerContext around,
      Roster roster,
      RegionMap regions,
      Surveys surveys,
      Splitter splitter) {
    this.around = around;
    this.roster = roster;
    this.regions = regions;
    this.surveys = surveys;
    this.splitter = splitter;
    enoughAt = around.ticks().now();
  }

  /**
   * With two regions for each other node, a dead node's load spreads evenly over the rest. A small
   * cluster needs only a region for each node, and a large one gains nothing past 80.
   */
  public static int regionsFor(int nodes) {
    return nodes * Math.clamp(2L * (nodes - SMALL_CLUSTER_NODES), 1, MAX_REGIONS_PER_NODE);
  }

  /** Whether the region is hot because of one partition key, which no split can divide. */
  public static boolean hasHotKey(Region region) {
    return region.hotSince >= 0 && !region.hotKey.isEmpty();
  }

  static String hotKeyCause(Region region) {
    return "most of its writes have the one partition key " + region.hotKey;
  }

  public static Problem hotKeyProblem(Region region) {
    return new Problem(
        false,
        "Region " + region.id + " is too hot, and a split would not help.",
        "A partition key cannot be divided, and " + hotKeyCause(region) + ".",
        "Slow that key's senders, or give its series several values of a partition label.");
  }

  /** Notes whether a region is hot, by its latest survey. */
  static void judgeHeat(Region region, Roster roster, int regionCount, long now) {
    if (region.bytesPerSecond < HOT_BYTES_PER_SECOND) {
      region.hotSince = -1;
      return;
    }
    List<Member> nodes = roster.usable(Role.STORAGE);
    double total = nodes.stream().mapToLong(node -> node.storage.bytesPerSecond()).sum();
    double rate = (double) region.bytesPerSecond;
    boolean hot =
        rate * nodes.size() > HOT_SHARE_OF_MEAN_NODE * total
            && rate * (regionCount - 1) >= HOT_TIMES_OTHER_REGIONS * (total - rate);
    // A hot key drops out of the samples while its senders wait, so it must stay away for a while.
    boolean goesOn = region.hotSince >= 0 && region.hotKey.isEmpty();
    region.hotSince = !hot ? -1 : goesOn ? region.hotSince : now;
  }

  public void everySecond() {
    List<Member> nodes = roster.usable(Role.STORAGE);
    if (nodes.stream().allMatch(node -> node.storage.bytesPerSecond() == 0)) {
      enoughAt = around.ticks().now();
      return;
    }
    addRegionsFor(nodes.size());
    if (around.ticks().now() < surveyAt) {
      return;
    }
    List<Member> asked =
        Stream.of(
                nodes.get(turn++ % nodes.size()),
                Collections.max(
                    nodes, Comparator.comparingLong(node -> node.storage.bytesPerSecond())))
            .distinct()
            .toList();
    int surveyed = asked.stream().mapToInt(node -> node.leads.size()).sum();
    surveyAt = around.ticks().now() + (long) surveyed * Ticks.PER_SECOND / SURVEYED_PER_SECOND;
    surveys.ask(asked, () -> review(asked));
  }

  private void addRegionsFor(int nodes) {
    RegionLayout layout = regions.layout();
    int missing = regionsFor(nodes) - layout.cluster().regions() - layout.splits().parents().size();
    if (missing <= 0) {
      enoughAt = around.ticks().now();
    } else if (around.ticks().since(enoughAt) >= PATIENCE_TICKS && room() > 0) {
      // One width at a time, so that regions stay alike. One node's go together, and share topics.
      long widest =
          layout
              .leaves()
              .filter(id -> !hasHotKey(regions.get(id)) && !regions.get(id).held)
              .mapToLong(id -> layout.range(id).width())
              .max()
              .orElse(0);
      split(
          regions.all().stream()
              .filter(region -> layout.range(region.id).width() == widest)
              .sorted(Comparator.comparing(region -> region.placement.leader())),
          missing,
          nodes + " storage nodes need " + regionsFor(nodes) + " regions");
    }
  }

  private void review(List<Member> surveyed) {
    List<Region> led =
        surveyed.stream().flatMap(node -> node.leads.stream()).map(regions::get).toList();
    led.forEach(region -> judgeHeat(region, roster, regions.all().size(), around.ticks().now()));
    split(led.stream().filter(this::staysHot), MAX_UNFINISHED, "they are too hot");
  }

  /**
   * The smoothed rate outlasts the writes, so they must also be going on without a break, unless
   * the breaks are those of senders that wait for the region's flushes.
   */
  private boolean staysHot(Region region) {
    return region.hotSince >= 0
        && around.ticks().since(region.hotSince) >= PATIENCE_TICKS
        && (2 * region.steadyBytesPerSecond > Math.max(HOT_BYTES_PER_SECOND, region.bytesPerSecond)
            || (region.holder != null && region.fillsBufferOf(region.holder)));
  }

  /** How many splits may begin now. */
  private int room() {
    boolean allowed =
        around.settings().autoSplit() && around.settings().balance() && splitter.settled();
    return allowed ? MAX_UNFINISHED - regions.layout().splits().unfinished().size() : 0;
  }

  private void split(Stream<Region> candidates, int limit, String reason) {
    int count = Math.min(limit, room());
    if (count > 0) {
      List<Region> chosen =
          candidates
              .filter(region -> region.replayed() && splitter.obstacle(region).isEmpty())
              .limit(count)
              .toList();
      if (!chosen.isEmpty()) {
        splitter.begin(chosen, reason);
      }
    }
  }
}
