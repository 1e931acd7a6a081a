package io.skerry.cli.admin;

import io.skerry.base.cluster.LevelStore;
import io.skerry.cli.options.S3Options;
import io.skerry.runtime.StartupException;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Backups;
import io.skerry.storage.backup.Catalog;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Progress;
import java.io.IOException;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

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

  @Option(
      names = "--moved-since",
      paramLabel = "N",
      description =
          "This is the cluster of backup N, the latest, and no copy: its store has moved.")
  long movedSince;

  @Option(names = "--list", description = "Only list the backups there. It needs no cluster.")
  boolean list;

  @Option(
      names = "--verify",
      description = "Only read a backup whole, and exit with 1 if any of it is damaged.")
  boolean verify;

  @Option(
      names = "--backup",
      paramLabel = "N",
      description = "Which one to verify (default: the latest).")
  @Nullable Long number;

  @Mixin S3Options s3 = new S3Options();

  @Spec CommandSpec command = CommandSpec.create();

  private boolean unverified;

  @Override
  public Integer call() throws IOException {
    if (Stream.of(list, verify, command.commandLine().getParseResult().hasMatchedOption("--keep"))
            .filter(given -> given)
            .count()
        > 1) {
      throw new ParameterException(
          command.commandLine(), "give only one of --list, --verify and --keep");
    } else if (number != null && !verify) {
      throw new ParameterException(command.commandLine(), "--backup goes with --verify");
    }
    int status = super.call();
    return unverified ? 1 : status;
  }

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    if (list) {
      return list(new Backups(s3.open(to)));
    }
    return verify ? verify(new Backups(s3.open(to))) : backUp(client, admin);
  }

  private Result list(Backups backups) throws IOException {
    ArrayNode rows = JsonMapper.shared().createArrayNode();
    StringJoiner text = new StringJoiner("\n").setEmptyValue(to + " holds no finished backup");
    for (long each : backups.numbers()) {
      ObjectNode row = rows.addObject().put("backup", each);
      Catalog catalog = backups.catalog(each).orElse(null);
      if (catalog == null) {
        row.put("damaged", true);
        text.add("backup " + each + ": its catalog is damaged");
        continue;
      }
      long regions = catalog.layout().leaves().count();
      row.put("started", catalog.started().toString())
          .put("cluster", catalog.cluster().id())
          .put("regions", regions);
      text.add(
          "%s: cluster %s, %d regions".formatted(catalog.title(), catalog.cluster().id(), regions));
    }
    return new Result(JsonMapper.shared().createObjectNode().set("backups", rows), text.toString());
  }

  private Result verify(Backups backups) throws IOException {
    long chosen = backups.choose(number == null ? OptionalLong.empty() : OptionalLong.of(number));
    Backups.Verdict verdict =
        withProgress(
            () -> backups.verify(chosen, new CopyThreads()),
            () -> "read " + backups.bytesRead() / 1_000_000 + " MB");
    unverified = !verdict.problems().isEmpty() || !verdict.unread().isEmpty();
    ObjectNode summary =
        JsonMapper.shared()
            .createObjectNode()
            .put("backup", chosen)
            .put("files", verdict.files())
            .put("bytes", verdict.bytes());
    verdict.problems().forEach(summary.putArray("problems")::add);
    verdict.unread().forEach(summary.putArray("unread")::add);
    StringJoiner text =
        new StringJoiner("\n")
            .setEmptyValue(
                String.format(
                    Locale.ROOT,
                    "backup %d is whole: read %d files (%.1f MB)",
                    chosen,
                    verdict.files(),
                    (double) verdict.bytes() / 1e6));
    if (!verdict.problems().isEmpty()) {
      text.add(
          "backup %d is not whole:%n  %s%ndelete the damaged files, and the next backup copies again those that the cluster still has"
              .formatted(chosen, String.join("\n  ", verdict.problems())));
    }
    if (!verdict.unread().isEmpty()) {
      text.add(
          "the store failed while backup %d was read:%n  %s%nthese files may be sound, so keep them and verify again"
              .formatted(chosen, String.join("\n  ", verdict.unread())));
    }
    return new Result(summary, text.toString());
  }

  /** The backup is whole either way, and a gateway of 0.8.0 knows nothing of this. */
  private static void noteEnd(ClusterClient client, String admin) {
    try {
      var _ = client.post(admin + "/store/backup-ended");
    } catch (IOException failure) {
      System.err.println(
          "skerry: the cluster's metrics will not show this backup: " + failure.getMessage());
    }
  }

  /** The new backup is whole either way, and the next run prunes what is left. */
  static int prune(Backup backup, int keep) {
    try {
      return backup.prune(keep);
    } catch (IOException failure) {
      System.err.println(
          "Warning: the backup is added, but the older ones could not all be deleted: "
              + failure.getMessage());
      return 0;
    }
  }

  private Result backUp(ClusterClient client, String admin) throws IOException {
    if (keep != null && keep < 1) {
      throw new StartupException("--keep must be at least 1");
    }
    long startedMillis = System.currentTimeMillis();
    GatewayStore source = GatewayStore.connect(client, admin);
    var _ = new LevelStore(source).writableLevel();
    Copier copier = new Copier(source, s3.create(to), new CopyThreads());
    Backup backup = new Backup(copier);
    backup.movedSince(movedSince);
    backup.watchBy(System::nanoTime);
    JsonNode flushed =
        postWithProgress(
            client, admin + "/flush?manifests=true", () -> "waiting for every region to flush");
    backup.expect(flushed.path("manifests").valueStream().map(JsonNode::asString).toList());
    Catalog catalog =
        withProgress(
            () -> backup.run(startedMillis, source.location(), UUID.randomUUID()),
            () -> CopyThreads.describe(copier.progress().counts()));
    noteEnd(client, admin);
    int deleted = keep == null ? 0 : prune(backup, keep);
    Progress.Counts counts = copier.progress().counts();
    return new Result(
        JsonMapper.shared()
            .createObjectNode()
            .put("backup", catalog.number())
            .put("regions", counts.regions())
            .put("files_copied", counts.filesCopied())
            .put("bytes_copied", counts.bytesCopied())
            .put("files_kept", counts.filesKept())
            .put("files_mended", counts.filesMended())
            .put("objects_deleted", deleted),
        "backup %d is in %s: %s".formatted(catalog.number(), to, CopyThreads.describe(counts))
            + (deleted == 0 ? "" : "; deleted " + deleted + " objects of older backups"));
  }
}
