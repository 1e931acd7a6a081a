package io.skerry.bench.check;

import io.skerry.bench.check.Verdict.Violation;
import io.skerry.bench.grid.ExtraLabel;
import io.skerry.bench.grid.Field;
import io.skerry.bench.grid.Fleet;
import io.skerry.bench.grid.Grid;
import io.skerry.bench.grid.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks an export of one zone's sites against the ledger, holding one byte for each point. */
final class ZoneCheck {
  private static final int SEEN_ORIGINAL = 1;
  private static final int SEEN_CORRECTED = 2;
  private static final double PEER_ROUNDING = 1e-10;

  private final Grid grid;
  private final byte[] outcomes;

  /** VictoriaMetrics keeps duplicates, rounds long floats, and makes no label of a bucket. */
  private final boolean peer;

  private final int zone;
  private final Map<String, Device> devices = new HashMap<>();
  private final Map<String, Integer> fieldByName = new HashMap<>();
  private final Map<Violation, Long> violations = new TreeMap<>();
  private final List<String> examples = new ArrayList<>();
  private long points;

  /**
   * A device, and which versions were seen of each of its fields in each pass, the earlier hour
   * first.
   */
  private static final class Device {
    final Fleet fleet;
    final int number;
    final int earlier;
    final int passes;
    final byte[][] seen;

    Device(Fleet fleet, int number, int passes, int fields) {
      this.fleet = fleet;
      this.number = number;
      this.passes = passes;
      this.earlier = fleet.earlierPasses(number);
      this.seen = new byte[fields][earlier + passes];
    }
  }

  ZoneCheck(Grid grid, byte[] outcomes, boolean peer, Portion portion) {
    this.grid = grid;
    this.outcomes = outcomes;
    this.peer = peer;
    this.zone = portion.zone();
    int fields = grid.fields().size();
    for (Portion.Site site : portion.sites()) {
      Fleet fleet = site.fleet();
      int passes = Math.toIntExact(grid.passesWithin(fleet, outcomes.length));
      int perSite = fleet.kind().devicesPerSite();
      int end = Math.min(fleet.devices(), (site.number() + 1) * perSite);
      for (int number = site.number() * perSite; number < end; number++) {
        devices.put(label(fleet, number), new Device(fleet, number, passes, fields));
      }
    }
    for (Fleet fleet : grid.fleets()) {
      for (int field = 0; field < fields; field++) {
        fieldByName.put(metricName(fleet, field), field);
      }
    }
  }

  Verdict check(ExportReader export) throws IOException {
    while (export.next()) {
      points += export.size();
      Device device = devices.get(export.labels().get("device"));
      Integer field = fieldByName.get(export.labels().get("__name__"));
      if (device == null || field == null || !labelsFit(export.labels(), device, field)) {
        report(Violation.NEVER_WRITTEN, export.size(), "the series " + export.labels());
      } else {
        markSeen(export, device, field);
      }
    }
    devices.values().forEach(this::compareWithLedger);
    return new Verdict(points, violations, examples, 0);
  }

  private boolean labelsFit(Map<String, String> labels, Device device, int field) {
    for (ExtraLabel extra : grid.extraLabels()) {
      String value = extra.prefix() + extra.number(device.fleet, device.number, field);
      if (!value.equals(labels.get(extra.name()))) {
        return false;
      }
    }
    Map<String, String> fromUrl =
        (peer && !labels.containsKey("db"))
            ? Map.of()
            : grid.workload().population().source().labelsFromUrl();
    return labels.size() == Workload.BASE_LABELS + grid.extraLabels().size() + fromUrl.size()
        && labels.entrySet().containsAll(fromUrl.entrySet())
        && metricName(device.fleet, field).equals(labels.get("__name__"))
        && label(device.fleet, device.fleet.site(device.number)).equals(labels.get("site"))
        && grid.workload().name().equals(labels.get("grid"))
        && ("z" + grid.labelNumber(zone)).equals(labels.get("zone"))
        && labels.getOrDefault("firmware", "").startsWith("v");
  }

  private void markSeen(ExportReader export, Device device, int index) {
    Field field = grid.fields().get(index);
    long key = device.fleet.seriesKey(device.number, index);
    long firmware = Long.parseLong(export.labels().getOrDefault("firmware", "").substring(1));
    byte[] seen = device.seen[index];
    for (int point = 0; point < export.size(); point++) {
      long pass = device.fleet.passAt(device.number, export.timestamp(point));
      double value = export.value(point);
      int version = 0;
      if (pass != Fleet.NO_PASS
          && pass < device.passes
          && device.fleet.firmware(device.number, pass) == firmware) {
        if (isReading(value, field, field.scaled(key, pass, false))) {
          version = SEEN_ORIGINAL;
        } else if (isReading(value, field, field.scaled(key, pass, true))) {
          version = SEEN_CORRECTED;
        }
      }
      if (version == 0) {
        String what = "%s = %s at %d".formatted(export.labels(), value, export.timestamp(point));
        report(Violation.NEVER_WRITTEN, 1, what);
        continue;
      }
      int slot = device.earlier + (int) pass;
      if (seen[slot] != 0 && !peer) {
        report(Violation.DOUBLED, device, index, pass);
      }
      seen[slot] |= (byte) version;
    }
  }

  private boolean isReading(double value, Field field, long scaled) {
    double written = field.toDouble(scaled);
    return (peer && field.finerDigits() > 0)
        ? Math.abs(value - written) <= PEER_ROUNDING * (1 + Math.abs(written))
        : value == written;
  }

  private void compareWithLedger(Device device) {
    for (int pass = -device.earlier; pass < device.passes; pass++) {
      int outcome = Ledger.WRITTEN;
      for (int field = 0; field < device.seen.length; field++) {
        if (pass >= 0 && (field == 0 || grid.workload().scattered())) {
          long batch = grid.batchOf(device.fleet, device.number, field, pass);
          outcome = batch < outcomes.length ? outcomes[(int) batch] : 0;
        }
        Violation violation = judge(outcome, device.seen[field][device.earlier + pass]);
        if (violation != null) {
          report(violation, device, field, pass);
        }
      }
    }
  }

  private static @Nullable Violation judge(int outcome, int seen) {
    if (seen == 0) {
      return (outcome & Ledger.WRITTEN) != 0 ? Violation.MISSING : null;
    }
    if ((seen & SEEN_CORRECTED) != 0) {
      boolean sent = (outcome & (Ledger.CORRECTED | Ledger.MAYBE_CORRECTED)) != 0;
      return sent ? null : Violation.REFUSED_BUT_PRESENT;
    }
    if ((outcome & Ledger.CORRECTED) != 0) {
      return Violation.STALE;
    }
    return outcome == 0 ? Violation.REFUSED_BUT_PRESENT : null;
  }

  private void report(Violation violation, Device device, int field, long pass) {
    String what =
        examples.size() == Verdict.MAX_EXAMPLES
            ? ""
            : "%s{device=\"%s\"} at %d, from %s"
                .formatted(
                    metricName(device.fleet, field),
                    label(device.fleet, device.number),
                    device.fleet.timestampMillis(device.number, pass),
                    pass < 0
                        ? "the earlier hour"
                        : "batch " + grid.batchOf(device.fleet, device.number, field, pass));
    report(violation, 1, what);
  }

  private void report(Violation violation, long count, String what) {
    violations.merge(violation, count, Long::sum);
    if (examples.size() < Verdict.MAX_EXAMPLES) {
      examples.add(violation + ": " + what);
    }
  }

  private String label(Fleet fleet, int number) {
    return String.valueOf(fleet.kind().letter()) + grid.labelNumber(number);
  }

  private String metricName(Fleet fleet, int field) {
    return fleet.kind().measurement() + "_" + grid.fields().get(field).name();
  }
}
