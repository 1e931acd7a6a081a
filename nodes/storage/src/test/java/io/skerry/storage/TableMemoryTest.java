package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.wire.RegionOrder;
import io.skerry.storage.services.MemoryBudget;
import io.skerry.storage.services.StorageSettings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableMemoryTest {
  @Test
  void aFollowerWithoutRoomForItsTableSaysSoAndLeavesReadsToTheLeader() {
    Rig rig = new Rig(1, 1);
    rig.order("s2", new RegionOrder.Follow(0));
    write(rig, 1);
    rig.flush(0);
    rig.runMillis(1_000);
    assertThat(Devices.shownBy(rig, "s2")).hasSize(20);

    long others = rig.memory("s2").tableLimit();
    rig.memory("s2").addTables(others);
    rig.host("s2").post(rig.node("s2").regions().get(0).data()::unloadTable);
    write(rig, 2);
    assertThat(rig.pin("s2", 0, true)).isEmpty();
    assertThat(rig.node("s2").orders().followersWithoutRoom()).isEqualTo(1);

    rig.memory("s2").addTables(-others);
    rig.runMillis(2_000);
    assertThat(Devices.shownBy(rig, "s2")).hasSize(40);
    assertThat(rig.node("s2").orders().followersWithoutRoom()).isZero();
  }

  @Test
  void tablesWithinTheirLimitTakeNothingFromReaders() {
    var memory = new MemoryBudget(StorageSettings.tiny().withWriteBufferBytes(1 << 20), () -> {});
    memory.addTables(memory.tableLimit());
    memory.addPinned(memory.limit());
    assertThat(memory.readersHoldTooMuch()).isFalse();
    memory.addTables(1);
    assertThat(memory.readersHoldTooMuch()).isTrue();
  }

  private static void write(Rig rig, long nanos) {
    var batch = Devices.batch(nanos, IntStream.range(0, 20).toArray());
    rig.host("g1").post(() -> rig.sender.write(0, batch));
    rig.runMillis(500);
  }
}
