package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.Labels;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A buffer keeps every write of a point, and no window of time can part them. */
final class RewrittenPointsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void aReadInPartsHoldsFewOfTheWrites(int times) throws IOException {
    Model model = new Model();
    BatchBuilder batch = new BatchBuilder();
    for (long row = 0; row < 700_000; row++) {
      batch.row(Schema.of("count"), Keys.encode(Map.of()), row % times, row);
      model.put(Labels.of(Labels.METRIC_NAME, "count"), row % times, row);
    }
    FileStore store = new Fixtures().start(LsmSettings.defaults());
    SeriesSnapshot view =
        store.view(List.of(), List.of(Fixtures.buffer(batch.build())), Long.MIN_VALUE, () -> {});

    ExportGuard export = new ExportGuard();
    int points = 0;
    try (SeriesCursor cursor = view.open(Selection.of(), export)) {
      while (cursor.next()) {
        do {
          points += cursor.points().size();
        } while (cursor.nextPart());
      }
    }
    assertThat(points).isEqualTo(times);
    assertThat(export.heaviest()).isLessThan(75_000);
    model.check(view, Selection.of());

    int[] heaviest = {0};
    ScanGuard query =
        new ScanGuard() {
          @Override
          public void check() {}

          @Override
          public void admitPoints(int count) {
            heaviest[0] = Math.max(heaviest[0], count);
          }
        };
    try (SeriesCursor cursor = view.open(Selection.of(), query)) {
      assertThat(cursor.next()).isTrue();
      assertThat(cursor.points().size()).isEqualTo(times);
    }
    assertThat(heaviest[0]).as("a query, which reads a series whole").isLessThan(150_000);
  }
}
