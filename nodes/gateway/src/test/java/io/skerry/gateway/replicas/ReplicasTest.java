package io.skerry.gateway.replicas;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every row of a pair is written, to the region of its series. */
final class ReplicasTest {
  private static final Map<String, String> SERIES = Map.of("device", "m1", "site", "s1");
  private static final List<String> REPLICAS =
      List.of("a", "b", "", "x".repeat(126), "x".repeat(127), "x".repeat(300));

  @ParameterizedTest
  @ValueSource(strings = {"", "site", "r", "r,site"})
  void copiesDifferOnlyInTheirMarksAndShareAPartition(String partitionBy) {
    Partitioner partitioner =
        new Partitioner(16, partitionBy.isEmpty() ? List.of() : List.of(partitionBy.split(",")));
    RoutedRows sent = rows(partitioner);
    RoutedRows marked = Replicas.mark(sent, "r", partitioner);

    assertThat(marked.points()).isEqualTo(REPLICAS.size());
    assertThat(marked.partitions()).containsOnly(partitioner.partitionOf(Keys.encode(SERIES)));
    assertThat(keys(marked)).doesNotHaveDuplicates();
    assertThat(keys(marked)).map(ReplicaMarks::seriesOf).containsOnly(Keys.encode(SERIES));
    for (int row = 0; row < sent.count(); row++) {
      assertThat(marked.bytes(row)).isLessThanOrEqualTo(sent.bytes(row));
      assertThat(Rows.timestamp(marked.bodies(), marked.offsets()[row])).isEqualTo(row);
      assertThat(values(marked, row)).isEqualTo(values(sent, row));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "another"})
  void rowsWithoutTheLabelAreLeftAlone(String label) {
    Partitioner partitioner = new Partitioner(16, List.of());
    RoutedRows sent = rows(partitioner);
    assertThat(Replicas.mark(sent, label, partitioner)).isSameAs(sent);
  }

  @ParameterizedTest
  @ValueSource(strings = {"job", "instance", "db", "cluster", "site", "__name__", "a b", ""})
  void someLabelsCannotBeTheReplicaLabel(String name) {
    assertThatThrownBy(() -> Replicas.labelOf(name, List.of("site")))
        .hasMessageContaining("replica label");
  }

  @Test
  void anyOtherCan() {
    assertThat(Replicas.labelOf("replica", List.of("site"))).isEqualTo("replica");
    assertThat(Replicas.labelOf("none", List.of("site"))).isEmpty();
  }

  private static RoutedRows rows(Partitioner partitioner) {
    BatchBuilder batch = new BatchBuilder();
    for (int row = 0; row < REPLICAS.size(); row++) {
      Map<String, String> labels = new HashMap<>(SERIES);
      labels.put("r", REPLICAS.get(row));
      batch.point("kw", labels, row, row + 0.5);
    }
    return RoutedRows.of(batch.build(), partitioner);
  }

  private static List<Slice> keys(RoutedRows rows) {
    return IntStream.range(0, rows.count())
        .map(row -> rows.offsets()[row])
        .mapToObj(
            body ->
                new Slice(rows.bodies(), Rows.keyOffset(body), Rows.keyLength(rows.bodies(), body)))
        .toList();
  }

  private static byte[] values(RoutedRows rows, int row) {
    int start = Rows.valuesOffset(rows.bodies(), rows.offsets()[row]);
    return Arrays.copyOfRange(rows.bodies(), start, rows.offsets()[row + 1]);
  }
}
