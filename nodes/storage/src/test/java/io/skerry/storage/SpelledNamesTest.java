package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whichever node leads, and whatever has been flushed, a name stays with its first spelling. */
class SpelledNamesTest {
  private final Rig rig = new Rig(1, 1);

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aNewLeaderKnowsTheFirstSpelling(boolean flushed, boolean moved) {
    write("grid_power", "max", 1);
    if (flushed) {
      rig.flush(0);
    }
    if (moved) {
      rig.move(0, "s2");
    } else {
      rig.host("s1").losePower();
      rig.lead("s2", 0);
    }
    write("grid", "power_max", 2);
    write("grid", "power_max", 3);
    write("grid_power", "max", 4);

    Map<String, Integer> points = new TreeMap<>();
    try (SeriesSnapshot region = rig.pin("s2", 0, false).orElseThrow();
        SeriesCursor series = region.open(Selection.of(), ScanGuard.NONE)) {
      while (series.next()) {
        points.put(series.key().metric(), series.points().size());
      }
    }
    assertThat(points).isEqualTo(Map.of("grid_power_max", 2, "grid_power_max::grid", 2));
  }

  private void write(String measurement, String field, long nanos) {
    Schema schema = Schema.ofLine(measurement, List.of(field));
    Slice batch = new BatchBuilder().row(schema, Keys.encode(Map.of()), nanos, 1.0).build();
    rig.host("g1").post(() -> rig.sender.write(0, batch));
    rig.await("an acknowledgement", () -> rig.sender.acknowledged(0) == nanos);
  }
}
