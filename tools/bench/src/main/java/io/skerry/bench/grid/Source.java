package io.skerry.bench.grid;

import java.util.List;
import java.util.Map;

/** How readings reach their sender, which decides their labels, times and digits. */
public enum Source {
  /** Short decimals, and only the labels that tell devices apart. */
  TIDY(false, false),
  /** Meters' registers, which are short decimals, read on the clock and written to a db. */
  COLLECTED(false, true),
  /** Each device stamps its own readings, and some are computed. They are written to a db. */
  PUSHED(true, true),
  /** A site's readings share a scrape's time, and no two series have the same set of labels. */
  SCRAPED(true, false);

  /** The db that senders of lines name in their URLs. */
  public static final String DB = "tidewire";

  private final boolean computes;
  private final boolean namesDb;

  Source(boolean computes, boolean namesDb) {
    this.computes = computes;
    this.namesDb = namesDb;
  }

  /** The labels that a store adds to each series, from the sender's URL. */
  public Map<String, String> labelsFromUrl() {
    return namesDb ? Map.of("db", DB) : Map.of();
  }

  List<Field> fields(int count) {
    return Field.first(count).stream().map(f -> computes ? f.inFullIfComputed() : f).toList();
  }

  List<ExtraLabel> extraLabels(int count) {
    return this == SCRAPED ? ExtraLabel.OF_A_SCRAPE : ExtraLabel.first(count);
  }
}
