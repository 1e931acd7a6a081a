package io.skerry.bench.answers;

import io.skerry.bench.grid.Fleet;
import java.util.ArrayList;
import java.util.List;

/**
 * The devices that a selector matches.
 *
 * @param label the label that narrows it, or {@code NONE} for all devices of one measurement
 * @param devices those that this generator writes
 * @param grids the names of the grids that it matches: one for each generator
 */
public record Selection(Label label, List<Devices> devices, List<String> grids) {
  /** A label to select or group by. */
  public enum Label {
    NONE(""),
    ZONE("zone"),
    SITE("site"),
    DEVICE("device");

    final String text;

    Label(String text) {
      this.text = text;
    }
  }

  /** Neighbours at one site, from {@code first} up to but without {@code end}. */
  public record Devices(Feed feed, Fleet fleet, int first, int end) {
    static Devices ofSite(Feed feed, Fleet fleet, int site) {
      int perSite = fleet.kind().devicesPerSite();
      return new Devices(
          feed, fleet, site * perSite, Math.min(fleet.devices(), (site + 1) * perSite));
    }

    String valueOf(Label label, int device) {
      String letter = String.valueOf(fleet.kind().letter());
      return switch (label) {
        case NONE -> "";
        case ZONE -> "z" + feed.grid().labelNumber(fleet.zone(device));
        case SITE -> letter + feed.grid().labelNumber(fleet.site(device));
        case DEVICE -> letter + feed.grid().labelNumber(device);
      };
    }
  }

  /** Selects a device, or all that share its site or its zone and its measurement. */
  public static Selection around(Label label, Feed feed, Fleet fleet, int device) {
    return new Selection(
        label,
        switch (label) {
          case DEVICE -> List.of(new Devices(feed, fleet, device, device + 1));
          case SITE -> List.of(Devices.ofSite(feed, fleet, fleet.site(device)));
          case ZONE ->
              sites(feed, fleet.kind().measurement(), fleet.zone(device), feed.grid().zones());
          case NONE -> throw new IllegalArgumentException("a label is needed");
        },
        List.of(feed.grid().workload().name()));
  }

  public static Selection all(List<Feed> feeds, String measurement, List<String> grids) {
    return new Selection(
        Label.NONE,
        feeds.stream().flatMap(feed -> sites(feed, measurement, 0, 1).stream()).toList(),
        grids);
  }

  private static List<Devices> sites(Feed feed, String measurement, int first, int stride) {
    List<Devices> sites = new ArrayList<>();
    for (Fleet fleet : feed.grid().fleets()) {
      if (fleet.kind().measurement().equals(measurement)) {
        for (int site = first; site < fleet.sites(); site += stride) {
          sites.add(Devices.ofSite(feed, fleet, site));
        }
      }
    }
    return sites;
  }

  /** Whether it takes in other generators' devices, of which this one knows nothing. */
  boolean isShared() {
    return grids.size() > 1;
  }

  String ownGrid() {
    return devices.getFirst().feed.grid().workload().name();
  }

  String selector(String field) {
    Devices any = devices.getFirst();
    String narrowing =
        label == Label.NONE ? "" : "," + label.text + "=\"" + any.valueOf(label, any.first) + '"';
    String grid = (isShared() ? "grid=~\"" : "grid=\"") + String.join("|", grids) + '"';
    return any.fleet.kind().measurement() + '_' + field + '{' + grid + narrowing + '}';
  }
}
