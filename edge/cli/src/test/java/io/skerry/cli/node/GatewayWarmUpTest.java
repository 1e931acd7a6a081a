package io.skerry.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.admin.AdminReply.NodeView;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayWarmUpTest {
  @ParameterizedTest
  @CsvSource({
    "up, 1000000, true",
    "up, 1000, false",
    "recovering, 1000000, false",
    "sick, 1000000, false",
    "down, 1000000, false"
  })
  void itWaitsOnlyWhileAnotherGatewayServesABusyCluster(String other, long bytes, boolean waits) {
    List<NodeView> nodes =
        List.of(
            node("g1", "gateway", "up", 0),
            node("g2", "gateway", other, 0),
            node("s1", "storage", "up", bytes));
    assertThat(GatewayWarmUp.othersCarryWrites(nodes, "g1")).isEqualTo(waits);
  }

  private static NodeView node(String id, String role, String state, long bytesPerSecond) {
    return new NodeView(id, role, state, "", "", 0, 0, bytesPerSecond, 0, 0, "", 0);
  }
}
