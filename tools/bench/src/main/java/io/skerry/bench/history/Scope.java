package io.skerry.bench.history;

import io.skerry.bench.grid.History;
import java.util.Map;

/** The meters that a question selects, given one of them, and how it groups them. */
enum Scope {
  FLEET,
  FLEET_BY_ZONE,
  ZONE,
  SITE,
  METER_AT_SITE,
  METER;

  static Map<String, String> labelsOf(History history, int meter) {
    int site = history.site(meter);
    return Map.of("device", "m" + meter, "site", "s" + site, "zone", zoneOf(site));
  }

  private static String zoneOf(int site) {
    return "z" + History.zoneOfSite(site);
  }

  String matchers(History history, int meter) {
    return switch (this) {
      case FLEET, FLEET_BY_ZONE -> "";
      case ZONE -> "zone=\"" + zoneOf(history.site(meter)) + "\"";
      case SITE -> "site=\"s" + history.site(meter) + "\"";
      case METER_AT_SITE -> SITE.matchers(history, meter) + "," + METER.matchers(history, meter);
      case METER -> "device=\"m" + meter + "\"";
    };
  }

  boolean isOneMeter() {
    return this == METER || this == METER_AT_SITE;
  }

  String aggregate(String each) {
    return isOneMeter() ? each : (this == FLEET_BY_ZONE ? "sum by (zone) (" : "sum(") + each + ")";
  }

  /** Whether a sum takes in a site, when the question is about a meter at {@code ownSite}. */
  boolean covers(int site, int ownSite) {
    return switch (this) {
      case FLEET, FLEET_BY_ZONE -> true;
      case ZONE -> History.zoneOfSite(site) == History.zoneOfSite(ownSite);
      case SITE, METER_AT_SITE, METER -> site == ownSite;
    };
  }

  Map<String, String> groupOf(int site) {
    return this == FLEET_BY_ZONE ? Map.of("zone", zoneOf(site)) : Map.of();
  }
}
