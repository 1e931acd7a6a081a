package io.skerry.bench.grid;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The readings that a store holds before a run, so that a board of an hour has an hour to show.
 *
 * <p>All of that hour would take an hour to write. So a site is the denser the closer it is
 * watched: one on a board of its own has every reading, one in a zone's board has a reading for
 * each step of a graph, and the rest have one every 2 minutes, or 15 for a meter. These readings
 * are a fleet's passes -1, -2 and so on, and never change once they are loaded.
 */
public final class EarlierHour {
  /** For a store that starts empty. */
  public static final EarlierHour NONE = new EarlierHour(0, 0);

  private static final long CLOSEST_MILLIS = 3_000;
  private static final long ZONE_MILLIS = 15_000;
  private static final long SUBSTATION_MILLIS = 120_000;
  private static final long METER_MILLIS = 900_000;

  private final long endMillis;
  private final long spanMillis;
  private final Map<Integer, Long> watchedMillis = new HashMap<>();

  private EarlierHour(long endMillis, long spanMillis) {
    this.endMillis = endMillis;
    this.spanMillis = spanMillis;
  }

  public static EarlierHour before(long endMillis) {
    return new EarlierHour(endMillis, Duration.ofHours(1).toMillis());
  }

  /** Notes that a board shows the site, or its zone. This must come before the hour is loaded. */
  public void watch(Fleet fleet, int site, boolean inZone) {
    long millis = Math.max(fleet.intervalMillis(), inZone ? ZONE_MILLIS : CLOSEST_MILLIS);
    watchedMillis.merge(key(fleet, site), millis, Math::min);
  }

  long endMillis() {
    return endMillis;
  }

  long spanMillis() {
    return spanMillis;
  }

  long intervalMillis(Fleet fleet, int site) {
    Long watched = watchedMillis.get(key(fleet, site));
    return watched != null
        ? watched
        : fleet.kind() == Fleet.Kind.METER ? METER_MILLIS : SUBSTATION_MILLIS;
  }

  private static int key(Fleet fleet, int site) {
    return fleet.kind().letter() << 24 | site;
  }
}
