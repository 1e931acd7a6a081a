package io.skerry.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.runtime.store.DirectoryStore;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Workforce;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupCommandTest {
  @Test
  void aFinishedBackupDoesNotFailWithItsPruning(@TempDir Path dir) throws IOException {
    var source = new DirectoryStore(Files.createDirectory(dir.resolve("cluster")));
    new ClusterSpec("test", 1, List.of(), List.of(List.of("l1", "l2", "l3"))).format(source);
    Path backups = Files.createDirectory(dir.resolve("backups"));
    var backup = new Backup(new Copier(source, new DirectoryStore(backups), Workforce.SERIAL));
    backup.run(1);
    Files.move(backups, dir.resolve("unmounted"));

    assertThatIOException().isThrownBy(() -> backup.prune(1));
    assertThat(BackupCommand.prune(backup, 1)).isZero();
  }
}
