package io.skerry.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryMemory;
import io.skerry.query.protocol.Cardinality;
import io.skerry.query.protocol.Tally;
import io.skerry.series.Labels;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class CardinalityTest {
  @Test
  void findsWhatIsLargeAmongMoreValuesThanItKeeps() {
    QueryBudget budget = new QueryMemory(64 << 20).newBudget();
    var merged = new Cardinality(ScanGuard.NONE);
    for (int node = 0; node < 2; node++) {
      var counts = new Cardinality(budget);
      for (int id = node; id < 200_000; id += 2) {
        add(counts, Labels.of("__name__", "leak", "job", "bad", "request", "r" + id));
        if (id < 300) {
          add(counts, Labels.of("__name__", "kw", "site", "s" + id % 7, "meter", "m" + id));
        }
      }
      var out = new ByteWriter();
      counts.write(out);
      merged.merge(out.slice());
    }
    assertThat(merged.series()).isEqualTo(200_300);
    assertThat(text(merged.seriesByMetric(5))).containsExactly("leak 200000", "kw 300");
    assertThat(text(merged.seriesByLabel(2)))
        .containsExactlyInAnyOrder("job=bad 200000", "__name__=leak 200000");
    assertThat(text(merged.bytesByLabelName(10))).contains("job 1200000");
    assertThat(text(merged.valuesByLabelName(10)))
        .endsWith("meter 300", "site 7", "__name__ 2", "job 1");
    assertThat(merged.valuesByLabelName(1).getFirst().count()).isBetween(190_000L, 210_000L);
  }

  @Test
  void countsTenThousandLongNamesExactly() {
    var merged = new Cardinality(ScanGuard.NONE);
    for (int node = 0; node < 3; node++) {
      var counts = new Cardinality(ScanGuard.NONE);
      for (int id = 0; id < 9_999; id++) {
        add(counts, Labels.of("__name__", "m".repeat(100) + id, "label" + id, "n" + node));
      }
      var out = new ByteWriter();
      counts.write(out);
      merged.merge(out.slice());
    }
    assertThat(merged.seriesByMetric(10_000).stream().filter(each -> each.count() == 3).count())
        .isEqualTo(9_999);
    assertThat(merged.valuesByLabelName(10_000).stream().filter(each -> each.count() == 3).count())
        .isEqualTo(9_999);
  }

  private static void add(Cardinality counts, Labels labels) {
    counts.add(new SeriesKey().set(labels.metric(), labels.key(), 0, labels.key().length));
  }

  private static List<String> text(List<Tally.Entry> entries) {
    return entries.stream()
        .map(entry -> new String(entry.text().toArray(), UTF_8) + " " + entry.count())
        .toList();
  }
}
