package io.skerry.bench.check;

import io.skerry.bench.grid.Fleet;
import io.skerry.bench.grid.Grid;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The sites of one zone that one export reads, and the selector that asks for just those. */
record Portion(int zone, List<Site> sites, String selector) {
  record Site(Fleet fleet, int number) {}

  /** The whole grid, a zone at a time. */
  static List<Portion> everyZone(Grid grid) {
    return IntStream.range(0, grid.zones()).mapToObj(zone -> wholeZone(grid, zone)).toList();
  }

  /** Up to {@code count} sites of each fleet, evenly spaced, a site at a time. */
  static List<Portion> sampledSites(Grid grid, int count) {
    List<Portion> portions = new ArrayList<>();
    for (Fleet fleet : grid.fleets()) {
      int samples = Math.min(count, fleet.sites());
      for (long sample = 0; sample < samples; sample++) {
        int site = (int) (sample * fleet.sites() / samples);
        String selector = selector(grid, "site", fleet.kind().letter(), site);
        portions.add(new Portion(site % grid.zones(), List.of(new Site(fleet, site)), selector));
      }
    }
    return portions;
  }

  private static Portion wholeZone(Grid grid, int zone) {
    List<Site> sites = new ArrayList<>();
    for (Fleet fleet : grid.fleets()) {
      for (int site = zone; site < fleet.sites(); site += grid.zones()) {
        sites.add(new Site(fleet, site));
      }
    }
    return new Portion(zone, sites, selector(grid, "zone", 'z', zone));
  }

  private static String selector(Grid grid, String label, char letter, int number) {
    return "{grid=\"%s\",%s=\"%c%d\"}"
        .formatted(grid.workload().name(), label, letter, grid.labelNumber(number));
  }
}
