package io.skerry.controller.placement;

import io.skerry.controller.cluster.CrashRecord.Death;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.process.Ticks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds a region that kills its leaders some time after its replay, as a flush or a merge might.
 * Machines also die for reasons of their own, so it takes more deaths than chance would give, and
 * one region that alone was there for all of them. Several that were there are {@link Region#tied},
 * and are put on different nodes, so that the next death tells them apart.
 */
final class LateDeaths {
  /** A region, and the deaths of its last leaders. */
  record Streak(Region region, List<Death> deaths) {
    /** No leader outlived this. */
    long longestTicks() {
      long longest = 0;
      for (int index = 1; index < deaths.size(); index++) {
        longest = Math.max(longest, deaths.get(index).at() - deaths.get(index - 1).at());
      }
      return longest;
    }
  }

  private static final int DEATHS_MIN = 4;

  /** Between two nodes every region follows every death, so chance says nothing. */
  private static final int DEATHS_OF_TWO_NODES = 7;

  /** The odds against some region of a node having followed so many kills of others by chance. */
  private static final double ODDS = 1_000;

  private static final long APART_TICKS_MAX = 600 * Ticks.PER_SECOND;

  /** A node that is killed over and over keeps its regions' streaks going for good. */
  private static final int REMEMBERED_DEATHS = 32;

  private final Map<Region, List<Death>> streaks = new HashMap<>();

  /** The latest deaths of nodes that led any region. */
  private final List<Death> everywhere = new ArrayList<>();

  private List<Region> tied = List.of();

  /**
   * Counts a death against the regions that its node led, and returns the one to blame.
   *
   * @param otherNodes where its regions can go
   */
  Optional<Streak> onDeath(Death death, List<Region> led, long otherNodes) {
    List<Streak> longest = new ArrayList<>();
    double unlikely = 1 + Math.log(ODDS * led.size()) / Math.log((double) otherNodes);
    int needed =
        otherNodes <= 1 ? DEATHS_OF_TWO_NODES : Math.max(DEATHS_MIN, (int) Math.ceil(unlikely));
    int most = needed;
    if (!led.isEmpty()) {
      extend(everywhere, death);
    }
    for (Region region : led) {
      region.tied = List.of();
      List<Death> deaths = extend(streaks.computeIfAbsent(region, _ -> new ArrayList<>()), death);
      if (deaths.size() > most) {
        most = deaths.size();
        longest.clear();
      }
      if (deaths.size() == most) {
        longest.add(new Streak(region, deaths));
      }
    }
    if (longest.stream()
        .flatMap(streak -> streak.deaths.stream())
        .allMatch(each -> each.node().equals(death.node()))) {
      return Optional.empty();
    } else if (longest.size() > 1 || (otherNodes == 1 && !brokeTurns(longest.getFirst()))) {
      tied =
          longest.stream()
              .filter(streak -> wasAtLatest(streak, needed))
              .map(Streak::region)
              .toList();
      tied.forEach(region -> region.tied = tied);
      if (otherNodes > 1 && tied.size() == 1) {
        onParted();
      }
      return Optional.empty();
    }
    forget(longest.getFirst().region);
    return Optional.of(longest.getFirst());
  }

  /** Those of the last tie, until they are on different nodes. */
  List<Region> tied() {
    return tied;
  }

  void onParted() {
    tied = List.of();
  }

  void forget(Region region) {
    tied = tied.stream().filter(other -> !other.equals(region)).toList();
    streaks.remove(region);
    region.tied = List.of();
  }

  /**
   * Where many nodes die, every region has a long streak, and parting them would only hold more.
   */
  private boolean wasAtLatest(Streak streak, int count) {
    int size = everywhere.size();
    return size >= count && streak.deaths.containsAll(everywhere.subList(size - count, size));
  }

  /**
   * Two nodes that die in turn leave some region at every death. So the last suspect is moved back
   * to the node that has just died, and is blamed only if that one dies again.
   */
  private boolean brokeTurns(Streak streak) {
    return wasAtLatest(streak, DEATHS_OF_TWO_NODES)
        && everywhere.getLast().node().equals(everywhere.get(everywhere.size() - 2).node());
  }

  private static List<Death> extend(List<Death> deaths, Death death) {
    deaths.removeIf(earlier -> !earlier.real() || earlier.process().equals(death.process()));
    if (!deaths.isEmpty() && death.at() - deaths.getLast().at() > APART_TICKS_MAX) {
      deaths.clear();
    } else if (deaths.size() == REMEMBERED_DEATHS) {
      deaths.removeFirst();
    }
    deaths.add(death);
    return deaths;
  }
}
