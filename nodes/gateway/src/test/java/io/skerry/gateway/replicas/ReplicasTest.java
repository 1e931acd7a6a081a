package io.skerry.gateway.replicas;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.RoutedRows;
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
    RoutedRows sent = rows(partitioner, "");
    RoutedRows marked = rows(partitioner, "r");

    assertThat(marked.points()).isEqualTo(REPLICAS.size());
    assertThat(IntStream.range(0, marked.count()).map(marked::partition))
        .containsOnly(partitioner.partitionOf(Keys.encode(SERIES)));
    assertThat(keys(marked)).doesNotHaveDuplicates();
    assertThat(keys(marked)).map(ReplicaMarks::seriesOf).containsOnly(Keys.encode(SERIES));
    for (int row = 0; row < sent.count(); row++) {
      assertThat(marked.bytes(row)).isLessThanOrEqualTo(sent.bytes(row));
      assertThat(marked.nanos(row)).isEqualTo(row);
      assertThat(marked.values(row)).isEqualTo(sent.values(row));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "another"})
  void rowsWithoutTheLabelAreLeftAlone(String label) {
    Partitioner partitioner = new Partitioner(16, List.of());
    RoutedRows sent = rows(partitioner, label);
    assertThat(keys(sent)).map(key -> Keys.decode(key).getOrDefault("r", "")).isEqualTo(REPLICAS);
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

  private static RoutedRows rows(Partitioner partitioner, String replicaLabel) {
    BatchBuilder batch = new BatchBuilder();
    for (int row = 0; row < REPLICAS.size(); row++) {
      Map<String, String> labels = new HashMap<>(SERIES);
      labels.put("r", REPLICAS.get(row));
      batch.point("kw", labels, row, row + 0.5);
    }
    return RoutedRows.of(batch.build(), partitioner, replicaLabel);
  }

  private static List<Slice> keys(RoutedRows rows) {
    return IntStream.range(0, rows.count()).mapToObj(rows::key).toList();
  }
}
