package io.skerry.query.fanout;

import io.skerry.base.env.Address;
import io.skerry.control.RouteTable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** A {@link RouteTable} turned round, so that a read of every region need not look each one up. */
final class RegionsByLeader {
  private final RouteTable routes;
  private final Map<Integer, Address> leaders = new HashMap<>();
  private final Map<Address, int[]> regions = new LinkedHashMap<>();

  RegionsByLeader(RouteTable routes) {
    this.routes = routes;
    IntStream.range(0, routes.regions()).forEach(this::update);
    routes.onChange(this::update);
    routes.onSplit(
        parent -> {
          update(parent);
          routes.tree().leavesUnder(parent).forEach(this::update);
        });
  }

  /** Each region that owns partitions and has a leader. The arrays never change. */
  Map<Address, int[]> all() {
    return regions;
  }

  private void update(int region) {
    Address leader = routes.tree().isLeaf(region) ? routes.leader(region) : null;
    Address before = leader == null ? leaders.remove(region) : leaders.put(region, leader);
    if (Objects.equals(leader, before)) {
      return;
    }
    if (before != null) {
      regions.computeIfPresent(
          before,
          (_, led) ->
              led.length == 1 ? null : Arrays.stream(led).filter(id -> id != region).toArray());
    }
    if (leader != null) {
      regions.merge(
          leader,
          new int[] {region},
          (led, one) -> IntStream.concat(Arrays.stream(led), Arrays.stream(one)).toArray());
    }
  }
}
