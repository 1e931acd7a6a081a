package io.skerry.sim.promises;

import io.skerry.sim.history.History;
import io.skerry.sim.history.Read;
import io.skerry.sim.history.Scrapes;
import java.util.HashSet;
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
    Set<Integer> shown = new HashSet<>();
    read.points()
        .forEach(
            (cell, scrape) -> {
              if (cell.timestamp() != scrapes.timestamp(0, scrape)
                  && cell.timestamp() != scrapes.timestamp(1, scrape)) {
                throw new Violation(this, "no replica sent " + scrape + " for " + cell);
              } else if (!shown.add(scrape)) {
                throw new Violation(this, "scrape " + scrape + " shows twice, once as " + cell);
              }
            });
    for (int replica = 0; replica < 2 && read.fromLeader(); replica++) {
      for (int scrape : scrapes.acknowledgedBefore(replica, read.sentNanos())) {
        if (!shown.contains(scrape) && !isNotYetDue(replica, scrape, shown)) {
          throw new Violation(
              this,
              "region %d lacks scrape %d of replica %d in a read sent at %d ns"
                  .formatted(read.region(), scrape, replica, read.sentNanos()));
        }
      }
    }
  }

  /** The second's newest scrape waits if it comes before the first's next is due. */
  private boolean isNotYetDue(int replica, int scrape, Set<Integer> shown) {
    return scrapes.timestamp(replica, scrape) < scrapes.timestamp(0, scrape)
        && shown.contains(scrape - 1)
        && shown.stream().allMatch(other -> other < scrape);
  }
}
