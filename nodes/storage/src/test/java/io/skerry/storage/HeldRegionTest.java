package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.wire.RegionOrder;
import io.skerry.storage.services.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeldRegionTest {
  private static final long BUDGET = 1 << 20;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAHeldRegionIsClosedForCrowdingTheLogsDisks(boolean held) {
    Rig rig = new Rig(3, 1);
    rig.order("s2", new RegionOrder.Lead(0, 2, Optional.empty(), held));
    rig.awaitLeader("s2", 0);
    List<Boolean> admitted = new ArrayList<>();
    rig.keepWriting(100, () -> admitted.add(rig.sender.offer(0, 0)));
    rig.host("l1").post(() -> rig.log.reportCrowding(0));
    rig.runMillis(2_000);
    assertThat(admitted.getLast()).isEqualTo(!held);
    rig.runMillis(5_000);
    assertThat(admitted.getLast()).isTrue();
  }

  @Test
  void aHeldRegionLogsAnyAmountAndKeepsNoMemoryForIt() {
    Rig rig = new Rig(3, 1, StorageSettings.tiny().withWriteBufferBytes(BUDGET));
    rig.write(0, 10, 0);
    rig.order("s2", new RegionOrder.Lead(0, 2, Optional.empty(), true));
    rig.awaitLeader("s2", 0);
    rig.write(0, 1, 0);
    int[] refusals = {0};
    rig.keepWriting(250, () -> refusals[0] += rig.sender.offer(0, 3_000) ? 0 : 1);
    rig.runMillis(250_000);
    rig.stopWriting();
    assertThat(refusals[0]).isZero();
    assertThat(rig.metric("s2", "entries_deferred_total")).isGreaterThan(2.0 * BUDGET / 3_000);
    assertThat(rig.memory("s2").used()).isLessThan(BUDGET / 4);

    rig.order("s2", new RegionOrder.Lead(0, 2, Optional.empty(), false));
    rig.runMillis(10_000);
    rig.assertWhole(0);
  }
}
