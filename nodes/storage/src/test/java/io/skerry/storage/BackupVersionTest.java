package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.format.LevelStore;
import io.skerry.base.format.Levels;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Backups;
import io.skerry.storage.backup.Catalog;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Workforce;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** 0.5.0 looks at no backup's format level, so the version of the catalog must stop it. */
class BackupVersionTest {
  private final Rig rig = new Rig(1, 2);

  @Test
  void theLastReleaseCanReadABackupOnlyUntilTheUpgradeIsFinalized() throws Exception {
    var ofLastRelease = StoredFormat.of("skerry-backup", 1, Catalog.class);
    SimStore source = rig.world.store();
    SimStore backups = emptyStore();
    rig.world.cluster().format(source);
    new LevelStore(source).format(new Levels(1, 2));
    new Backup(new Copier(source, backups, Workforce.SERIAL)).run(0);
    assertThat(ofLastRelease.decode(backups.get("backup/catalogs/1").orElseThrow()).formatLevel())
        .isEqualTo(2);

    new LevelStore(source).raise(3);
    new Backup(new Copier(source, backups, Workforce.SERIAL)).run(0);
    assertThatThrownBy(() -> ofLastRelease.decode(backups.get("backup/catalogs/2").orElseThrow()))
        .hasMessageContaining("version 2 where this release reads");
    assertThat(new Backups(backups).catalog(2).orElseThrow().formatLevel()).isEqualTo(3);
  }

  private final SimStore backups = emptyStore();

  @BeforeEach
  void backUpTwice() throws IOException {
    SimStore source = rig.world.store();
    rig.world.cluster().format(source);
    for (byte round = 1; round <= 2; round++) {
      byte[] value = {round};
      for (int region = 0; region < 2; region++) {
        rig.write(region, 2, 0);
        rig.flush(region);
      }
      SettingsStore.update(source, settings -> settings.withCoded("any", value));
      new Backup(new Copier(source, backups, Workforce.SERIAL)).run(0);
    }
  }

  private SimStore emptyStore() {
    return new SimWorld(0, rig.world.cluster()).store();
  }
}
