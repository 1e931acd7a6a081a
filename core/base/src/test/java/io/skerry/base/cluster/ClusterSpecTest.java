package io.skerry.base.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ClusterSpecTest {
  private static final Map<String, String> ZONES =
      Map.of("l1", "a", "l2", "a", "l3", "b", "l4", "b", "l5", "c", "l6", "c");

  @Test
  void topicsSpanZonesAndLoadNodesEvenly() {
    ClusterSpec spec = ClusterSpec.plan("c", 600, 12, List.of(), ZONES);
    assertThat(spec.founders())
        .allSatisfy(
            ids -> assertThat(ids).map(ZONES::get).containsExactlyInAnyOrder("a", "b", "c"));
    assertThat(
            spec.founders().stream()
                .flatMap(List::stream)
                .collect(groupingBy(id -> id, counting()))
                .values())
        .hasSize(6)
        .containsOnly(6L);
  }

  @Test
  void topicsShareTheirNodesAndStayApartInAnyZones() {
    for (int zones = 1; zones <= 5; zones++) {
      for (int nodes = 3; nodes <= 14; nodes++) {
        Map<String, String> zoneOf = new HashMap<>();
        for (int node = 0; node < nodes; node++) {
          zoneOf.put("l" + node, "z" + node % zones);
        }
        List<List<String>> founders = ClusterSpec.plan("c", 60, 60, List.of(), zoneOf).founders();
        for (List<String> ids : founders) {
          assertThat(ids).hasSize(3).doesNotHaveDuplicates();
          assertThat(ids.stream().map(zoneOf::get).distinct()).hasSize(Math.min(3, zones));
        }
        if (zones == 3) {
          assertThat(founders.stream().distinct()).hasSizeLessThanOrEqualTo(nodes - 2);
        }
      }
    }
  }

  @Test
  void regionsShareTopicsEvenly() {
    ClusterSpec spec = ClusterSpec.plan("c", 600, 3, List.of(), ZONES);
    assertThat(IntStream.range(0, 600).boxed().collect(groupingBy(spec::topicOf, counting())))
        .isEqualTo(Map.of(0, 200L, 1, 200L, 2, 200L));
  }

  @Test
  void fewerThanThreeLogNodesAreRefused() {
    assertThatThrownBy(() -> ClusterSpec.plan("c", 1, 1, List.of(), Map.of("l1", "", "l2", "")))
        .hasMessageContaining("3 log nodes");
  }
}
