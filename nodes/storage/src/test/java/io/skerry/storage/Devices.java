package io.skerry.storage;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchBuilder;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Series with long keys. A point's value is its device, so one under another series shows. */
final class Devices {
  private static final String LONG = "x".repeat(100);

  private Devices() {}

  static Slice batch(long nanos, int... devices) {
    BatchBuilder batch = new BatchBuilder();
    for (long device : devices) {
      batch.point("kwh", Map.of("device", device + LONG), nanos, device);
    }
    return batch.build();
  }

  static String point(int device, long nanos) {
    return device + "=" + device + "@" + nanos;
  }

  /** What a node shows of region 0. */
  static Set<String> shownBy(Rig rig, String node) {
    try (SeriesSnapshot snapshot = rig.pin(node, 0, !node.equals(rig.owner(0))).orElseThrow()) {
      return pointsOf(snapshot.open(Selection.of(Matcher.metric("kwh")), ScanGuard.NONE));
    }
  }

  static Set<String> pointsOf(SeriesCursor cursor) {
    Set<String> shown = new TreeSet<>();
    try (cursor) {
      while (cursor.next()) {
        String device = cursor.key().toLabels().get("device").replace(LONG, "");
        var points = cursor.points();
        for (int at = 0; at < points.size(); at++) {
          shown.add(device + "=" + points.values()[at] + "@" + points.timestamps()[at]);
        }
      }
    }
    return shown;
  }
}
