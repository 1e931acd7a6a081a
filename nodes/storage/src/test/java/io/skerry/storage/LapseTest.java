package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.SettingsStore;
import io.skerry.lsm.FileInfo;
import io.skerry.series.retention.Lapses;
import io.skerry.series.retention.Policy;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LapseTest {
  @Test
  void beforeTheFinalizeALapseThatTheNodeHasNotHeardOfHidesNoLaterWrite() throws IOException {
    Rig rig = new Rig(1, 1);
    rig.host("s2").setFormatLevel(3);
    rig.host("s2").kill();
    rig.start("s2");
    rig.lead("s2", 0);
    rig.write(0, 2, 0);
    rig.flush(0);
    var ofAll = new Lapses.Lapse(1, List.of(Policy.KEEP_ALL.withPeriod(1)), Long.MAX_VALUE);
    SettingsStore.update(
        rig.world.store(), old -> old.with(Lapses.SETTING, new Lapses(List.of(ofAll))));
    rig.write(0, 2, 0);
    rig.flush(0);
    assertThat(rig.node("s2").services().removals().stamp()).isZero();
    assertThat(rig.manifest(0).files()).map(FileInfo::lapsesBefore).containsExactly(0, 1);
  }
}
