package io.skerry.lsm;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchBuilder;
import io.skerry.series.Labels;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;

/** The points of the saved files, which between them use every coding. Never change them. */
final class SavedPoints {
  private SavedPoints() {}

  static Slice batch(Model model) {
    Random random = new Random(1);
    BatchBuilder batch = new BatchBuilder();
    long walk = 0;
    for (int row = 0; row < 600; row++) {
      Map<String, String> labels = Map.of("device", "d" + row % 2, "site", "north");
      long nanos = 1_000_000_000L * row + 1_000_000L * (row % 2) * random.nextInt(8);
      walk += random.nextInt(9) - 4;
      Map<String, Object> values = new LinkedHashMap<>();
      values.put("line", (2300 + row + random.nextInt(12)) / 10.0);
      values.put("wave", (long) Math.abs(row % 400 - 200) * 3 + random.nextInt(100));
      values.put("walk", walk);
      values.put("curve", (long) row * row * 5 + random.nextInt(3));
      values.put("spikes", random.nextInt(40) == 0 ? 1L << 20 : random.nextInt(8));
      values.put("state", row / 170L);
      values.put("pages", 4096L * (walk + 900) + 7);
      values.put("levels", 1L << random.nextInt(12));
      values.put("single", (double) (random.nextInt(500) / 1000f));
      values.put("product", random.nextInt(500) * 0.001);
      values.put(
          "mixed",
          random.nextInt(5) == 0 ? "off" : random.nextInt(3) == 0 ? (Object) Double.NaN : 7L);
      values.forEach(
          (metric, value) -> {
            batch.point(metric, labels, nanos, value);
            Labels.Builder series = Labels.builder().set(Labels.METRIC_NAME, metric);
            labels.forEach(series::set);
            model.put(series.build(), nanos, value);
          });
    }
    return batch.build();
  }

  /** For version 4: a series whose first chunk ends at its third point, and a full one after it. */
  static Slice longStrings(Model model) {
    BatchBuilder batch = new BatchBuilder();
    for (int row = 0; row < 300; row++) {
      String note = row < 3 ? row + "x".repeat(87_400) : "note " + row % 7;
      batch.point("note", Map.of(), 1_000_000_000L * row, note);
      model.put(Labels.of(Labels.METRIC_NAME, "note"), 1_000_000_000L * row, note);
    }
    return batch.build();
  }
}
