package io.skerry.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.BatchBuilder;
import io.skerry.rows.RoutedRows;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StalledRegionTest {
  @Test
  void oneLargeWriteToItLeavesRoomForItsNodesOtherRegions() {
    Rig rig = new Rig(1, GatewaySettings.defaults().withMemoryBytes(16 << 20));
    rig.regions.getFirst().opening = true;
    BatchBuilder batch = new BatchBuilder();
    for (int row = 0; row < 500; row++) {
      batch.point("m", rig.labelsFor(0), Rig.LIVE_NANOS + 1000 + row, "x".repeat(6000));
    }
    RoutedRows rows = RoutedRows.of(batch.build(), rig.gateway.partitioner());
    rig.host.post(() -> rig.gateway.write(rows, _ -> {}));
    rig.world.runFor(Duration.ofMillis(500));

    assertThat(rig.await(rig.write(2))).isInstanceOf(WriteResult.Stored.class);
  }
}
