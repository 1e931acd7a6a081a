package io.skerry.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.format.Levels;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Backups;
import io.skerry.storage.backup.Catalog;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Workforce;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Catalogs that pass between releases. */
class BackupVersionTest {
  /** As 0.6.0 reads it. */
  record Version2(Catalog catalog) {}

  private static final String NAME = "alicewonder";

  private final SimWorld world = new SimWorld(0, SimWorld.spec(1, 1, 3));
  private final SimStore source = world.store();
  private final SimStore backups = new SimWorld(0, world.cluster()).store();

  @BeforeEach
  void formatAtLevel3() throws IOException {
    world.cluster().format(source);
    new LevelStore(source).format(new Levels(3, 3));
  }

  /** The {@code restore --match} of 0.6.0 looks at no level, so the version must stop it. */
  @Test
  void theLastReleaseCanReadABackupOnlyUntilTheUpgradeIsFinalized() throws Exception {
    var ofLastRelease = StoredFormat.of("skerry-backup", 2, Version2.class);
    backUp();
    assertThat(ofLastRelease.decode(stored(1)).catalog().formatLevel()).isEqualTo(3);

    new LevelStore(source).raise(4);
    backUp();
    assertThatThrownBy(() -> ofLastRelease.decode(stored(2)))
        .hasMessageContaining("version 3 where this release reads");
    assertThat(new Backups(backups).catalog(2).orElseThrow().formatLevel()).isEqualTo(4);
  }

  @Test
  void aBackupMasksTheExpressionsThatEarlierOnesHaveInClear() throws IOException {
    var condition =
        new AuditLine.MaskedCondition(
            new Condition(Matcher.Type.REGEX, "customer", NAME + ".*"), List.of());
    var selectors = List.of(new AuditLine.MaskedSelector(List.of(condition)));
    var clear =
        new AuditLog.Page(
            List.of(
                new AuditLine(
                    1, 1, "", Optional.of(new AuditLine.Masked("salt", selectors, 0, 1)))));
    var settings = SettingsStore.update(source, old -> old.with(AuditLog.RECENT, clear));
    backUp();
    Catalog old = new Catalog(1, 0, world.cluster(), settings, List.of(), 2);
    backups.put(
        "backup/catalogs/1", StoredFormat.of("skerry-backup", 1, Catalog.class).encode(old));
    AuditLog.store(backups, clear);
    assertThat(keysThatHoldTheName()).hasSize(2);

    backUp();
    assertThat(keysThatHoldTheName()).isEmpty();
    Catalog masked = new Backups(backups).catalog(1).orElseThrow();
    assertThat(masked.settings().get(AuditLog.RECENT)).isEqualTo(clear.withPatternsMasked());
    assertThat(masked.formatLevel()).isEqualTo(2);
    assertThat(AuditLog.load(backups, 0)).isEqualTo(clear.withPatternsMasked().lines());
    assertThat(new Backups(backups).verify(2, Workforce.SERIAL).problems()).isEmpty();
  }

  @Test
  void aBackupThatLeftNoTokenIsFollowedOnlyOnTheOperatorsWord() throws Exception {
    backUp();
    new LevelStore(source).raise(4);
    assertThatThrownBy(() -> new Backup(new Copier(source, backups, Workforce.SERIAL)).run(0))
        .hasMessageContaining("--moved-since 1");
    backUp();
    assertThat(new Backup(new Copier(source, backups, Workforce.SERIAL)).run(0).number())
        .isEqualTo(3);
  }

  private List<String> keysThatHoldTheName() {
    return backups.list("").stream()
        .filter(key -> new String(backups.get(key).orElseThrow(), ISO_8859_1).contains(NAME))
        .toList();
  }

  private byte[] stored(long number) {
    return backups.get("backup/catalogs/" + number).orElseThrow();
  }

  private void backUp() throws IOException {
    Backup backup = new Backup(new Copier(source, backups, Workforce.SERIAL));
    backup.movedSince(new Backups(backups).numbers().size());
    backup.run(0);
  }
}
