package io.skerry.cli.admin;

import io.skerry.cli.options.S3Options;
import io.skerry.runtime.StartupException;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Catalog;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Progress;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** {@code skerry backup}. */
@Command(
    name = "backup",
    description = "Copy a running cluster, with every write acknowledged so far, to another store.")
public final class BackupCommand extends AdminCommand {
  @Option(
      names = "--to",
      required = true,
      paramLabel = "STORE",
      description = "A directory or s3://bucket/prefix. What it holds already is not copied again.")
  String to;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "Afterwards, delete all but the latest N backups there (default: keep all).")
  @Nullable Integer keep;

  @Mixin S3Options s3 = new S3Options();

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    if (keep != null && keep < 1) {
      throw new StartupException("--keep must be at least 1");
    }
    long startedMillis = System.currentTimeMillis();
    // Fails at once on a wrong address or token, which reads of the store would keep trying.
    client.get(admin + "/topics");
    Copier copier = new Copier(new GatewayStore(client, admin), s3.create(to), new CopyThreads());
    Backup backup = new Backup(copier);
    postWithProgress(client, admin + "/flush", () -> "waiting for every region to flush");
    Catalog catalog =
        withProgress(
            () -> backup.run(startedMillis),
            () -> CopyThreads.describe(copier.progress().counts()));
    int deleted = keep == null ? 0 : backup.prune(keep);
    Progress.Counts counts = copier.progress().counts();
    return new Result(
        JsonMapper.shared()
            .createObjectNode()
            .put("backup", catalog.number())
            .put("regions", counts.regions())
            .put("files_copied", counts.filesCopied())
            .put("bytes_copied", counts.bytesCopied())
            .put("files_kept", counts.filesKept())
            .put("objects_deleted", deleted),
        "backup %d is in %s: %s".formatted(catalog.number(), to, CopyThreads.describe(counts))
            + (deleted == 0 ? "" : "; deleted " + deleted + " objects of older backups"));
  }
}
