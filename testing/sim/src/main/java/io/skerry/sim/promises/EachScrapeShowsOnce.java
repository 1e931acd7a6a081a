package io.skerry.sim.promises;

import io.skerry.sim.history.History;
import io.skerry.sim.history.Read;
import io.skerry.sim.history.Scrapes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * No read shows a scrape of an HA pair twice, and a leader's shows each that either replica had
 * acknowledged.
 */
public record EachScrapeShowsOnce(Scrapes scrapes) implements Promise {
  @Override
  public void check(History history) {
    history.reads().forEach(this::check);
  }

  private void check(Read read) {
    Map<Integer, Set<Integer>> byDevice = new HashMap<>();
    read.points()
        .forEach(
            (cell, scrape) -> {
              if (cell.timestamp() != scrapes.timestamp(0, scrape)
                  && cell.timestamp() != scrapes.timestamp(1, scrape)) {
                throw new Violation(this, "no replica sent " + scrape + " for " + cell);
              } else if (!byDevice
                  .computeIfAbsent(cell.device(), _ -> new HashSet<>())
                  .add(scrape)) {
                throw new Violation(this, "scrape " + scrape + " shows twice, once as " + cell);
              }
            });
    if (read.fromLeader()) {
      for (Scrapes.Sample due : scrapes.acknowledgedBefore(read.region(), read.sentNanos())) {
        if (!byDevice.getOrDefault(due.device(), Set.of()).contains(due.scrape())) {
          throw new Violation(this, read + " lacks " + due);
        }
      }
    }
  }
}
