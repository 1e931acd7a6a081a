package io.skerry.logclient;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Since;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * The unflushed entries that a topic had as it went on from a {@link Baseline}. The operator has
 * accepted their loss, so a replay passes over those that every replica lacks. It waits for any
 * later one. Earlier releases never look for it, so it is stored at any format level.
 */
@Since(3)
public record Waiver(List<Region> regions) {
  private static final StoredFormat<Waiver> FORMAT =
      StoredFormat.of("skerry-log-waiver", 1, Waiver.class);

  public record Region(int id, long lastSequence) {}

  /** Blocks. The last entry of a region that its topic's latest forced recovery covers, or 0. */
  public static long through(ObjectStore store, int topic, int region) throws IOException {
    return store.get(key(topic, Baseline.load(store, topic).epoch())).map(FORMAT::decode).stream()
        .flatMap(waiver -> waiver.regions.stream())
        .filter(covered -> covered.id == region)
        .mapToLong(Region::lastSequence)
        .sum();
  }

  /** Blocks. As {@link #through}, but 0 unless that recovery found the table of this id lost. */
  public static long ofTable(ObjectStore store, int topic, int region, long table)
      throws IOException {
    return store.get(tableKey(topic, region, table)).isPresent()
        ? through(store, topic, region)
        : 0;
  }

  /** Blocks. Makes these ids, by region, the only tables of the topic that are given up. */
  public static void giveUpTables(ObjectStore store, int topic, Map<Integer, Long> tables)
      throws IOException {
    for (String key : store.list(tablePrefix(topic))) {
      store.delete(key);
    }
    for (Map.Entry<Integer, Long> table : tables.entrySet()) {
      store.put(tableKey(topic, table.getKey(), table.getValue()), Slice.EMPTY);
    }
  }

  /** Blocks. */
  public Waiver store(ObjectStore store, int topic, long baselineEpoch) throws IOException {
    store.put(key(topic, baselineEpoch), FORMAT.encode(this));
    return this;
  }

  private static String tableKey(int topic, int region, long table) {
    return tablePrefix(topic) + region + "-" + Long.toUnsignedString(table);
  }

  private static String tablePrefix(int topic) {
    return "log/waivers/" + topic + "/tables/";
  }

  private static String key(int topic, long baselineEpoch) {
    return "log/waivers/" + topic + "/" + baselineEpoch;
  }
}
