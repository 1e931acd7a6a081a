package io.skerry.lsm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.migration.OrderedSource;
import io.skerry.lsm.migration.Overwritten;
import io.skerry.lsm.scan.Source;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Schema;
import io.skerry.rows.Values;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverwrittenTest {
  private static final int SERIES = 20;
  private static final int POINTS = 1000;

  private int opened;

  /** Each series has 8 kB of runs. Those that are not listed are looked up in both sources. */
  @ParameterizedTest
  @CsvSource({"0, 20", "45000, 15", "1000000, 0"})
  void listsOnlyWhatFitsAndFindsTheRestAgain(long heapBytes, int lookedUp) {
    List<Supplier<Source>> sources = new ArrayList<>();
    for (String replica : List.of("a", "")) {
      BatchBuilder batch = new BatchBuilder();
      for (int series = 0; series < SERIES; series++) {
        for (int nanos = 0; nanos < POINTS; nanos += replica.isEmpty() ? 2 : 1) {
          batch.row(Schema.of("kw"), keyOf(series, replica), nanos, 1.0);
        }
      }
      Source source = Fixtures.buffer(batch.build()).contents();
      sources.add(
          () -> {
            opened += replica.isEmpty() ? 1 : 0;
            return new OrderedSource(source);
          });
    }
    Overwritten ofReplica = Overwritten.in(sources, heapBytes).getFirst();
    opened = 0;
    for (int series = 0; series < SERIES; series++) {
      Column points = new Column();
      for (int nanos = 0; nanos < POINTS; nanos++) {
        int at = points.extend(1);
        points.times()[at] = nanos;
        points.tags()[at] = Values.INTEGER;
        points.numbers()[at] = 1;
      }
      Slice key = keyOf(series, "a");
      ofReplica.takeOut(
          new SeriesKey().set("kw", key.array(), key.offset(), key.length()), points, 0);
      for (int at = 0; at < POINTS; at++) {
        assertThat(points.numbers()[at]).isEqualTo(at % 2 == 0 ? ReplicaMarks.VOID_BITS : 1);
      }
    }
    assertThat(opened).isEqualTo(lookedUp);
  }

  /** Every second series has the labels of the one before it, and one more. */
  private static Slice keyOf(int series, String replica) {
    var labels = Map.of("d", "m" + series / 2, "e", series % 2 == 0 ? "" : "x", "r", replica);
    return ReplicaMarks.replaceLabel("r".getBytes(UTF_8), Keys.encode(labels));
  }
}
