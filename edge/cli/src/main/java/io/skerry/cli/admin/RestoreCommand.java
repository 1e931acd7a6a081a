package io.skerry.cli.admin;

import io.skerry.api.read.PointSelection;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Reviews;
import io.skerry.cli.node.LogNodes;
import io.skerry.cli.options.S3Options;
import io.skerry.control.admin.AdminRequest.HoldRollups.Step;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.store.StoreCheck;
import io.skerry.series.Selection;
import io.skerry.storage.backup.BackupScan;
import io.skerry.storage.backup.Catalog;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.DataLossException;
import io.skerry.storage.backup.HeededDeletes;
import io.skerry.storage.backup.Progress;
import io.skerry.storage.backup.Restore;
import io.skerry.storage.backup.Workforce;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code skerry restore}. It only reads its source. */
@Command(
    name = "restore",
    description =
        "Make a new cluster from a backup or a cluster's own store, or with --match write some of a"
            + " backup's points into a running one.")
public final class RestoreCommand extends AdminCommand {
  @Spec CommandSpec command = CommandSpec.create();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "STORE",
      description = "A store of backups, or a cluster's own store.")
  String from;

  @Option(
      names = "--store",
      paramLabel = "STORE",
      description = "The new cluster's store: an empty directory, or s3://bucket/prefix.")
  @Nullable String store;

  @Mixin PointOptions points = new PointOptions();

  @Mixin RollupOptions rollups = new RollupOptions();

  @Option(names = "--backup", paramLabel = "N", description = "Which one (default: the latest).")
  @Nullable Long number;

  @Option(
      names = "--log-nodes",
      split = ",",
      paramLabel = "NAME[@ZONE]",
      description = "The first log nodes, three or more (default: those of the original).")
  List<String> logNodes = new ArrayList<>();

  @Option(
      names = "--accept-data-loss",
      description = "Go on without files that the source has lost, and name them.")
  boolean acceptLoss;

  @Mixin ErasureOptions erasures = new ErasureOptions();

  @Mixin S3Options s3 = new S3Options();

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    OptionalLong chosen = number == null ? OptionalLong.empty() : OptionalLong.of(number);
    if (!points.matches.isEmpty()) {
      refuse(
          "makes a new cluster, so it cannot go with --match",
          "--store",
          "--log-nodes",
          "--accept-data-loss");
      return restorePoints(client, admin, chosen);
    }
    refuse("goes with --match", "--start", "--end", "--rollups", "--url");
    if (store == null) {
      throw new ParameterException(
          command.commandLine(), "give --store for a new cluster, or --match for some points");
    }
    return restoreCluster(client, store, chosen);
  }

  /** Only what was typed counts, since a file of settings serves other commands too. */
  private void refuse(String reason, String... options) {
    for (String option : options) {
      if (command.commandLine().getParseResult().hasMatchedOption(option)) {
        throw new ParameterException(command.commandLine(), option + " " + reason);
      }
    }
  }

  private Result restorePoints(ClusterClient client, String admin, OptionalLong chosen)
      throws IOException {
    List<Selection> selections;
    try {
      selections = PointSelection.of(points.matches, points.start, points.end);
    } catch (IllegalArgumentException mistake) {
      throw new StartupException(String.valueOf(mistake.getMessage()), mistake);
    }
    ObjectStore source = s3.open(from);
    try (PointRestore restore = new PointRestore()) {
      BackupScan scan = restore.open(source, chosen);
      GatewayStore receiver = GatewayStore.connect(client, admin);
      ClusterSettings settings = SettingsStore.load(receiver);
      List<Selection> copies =
          PointRestore.onReplicas(selections, scan.backup().settings(), settings);
      erasures.learn(scan.erasures(), client, s3, receiver);
      erasures.settleDoubts(
          scan.erasures(), limit -> scan.doubtfulSeries(copies, limit, new CopyThreads()));

      erasures.settleUnrecorded(limit -> scan.unrecordedSeries(copies, limit, new CopyThreads()));
      var deletes = new HeededDeletes(receiver, settings);
      if (Feature.DELETES_BESIDE_COPIES.isOnAt(new LevelStore(receiver).level())) {
        scan.erasures().onHeeded(receiver);
      }
      try (var target = new RolledUpTarget(client, gateway(), receiver, points.matches, copies)) {
        boolean isOwn =
            ClusterSpec.load(receiver)
                .map(ClusterSpec::id)
                .equals(Optional.of(scan.backup().cluster().id()));
        return copy(client, scan, copies, target, deletes, isOwn && opens(target, scan.backup()));
      }
    }
  }

  private static boolean opens(RolledUpTarget target, Catalog backup) throws IOException {
    if (!target.isNeeded()) {
      return false;
    }
    Optional<String> objection = target.open(backup.settings(), Step.BEGIN);
    objection.ifPresent(
        why -> System.err.println("Warning: rolled-up times will be refused, since " + why));
    return objection.isEmpty();
  }

  private Result copy(
      ClusterClient client,
      BackupScan scan,
      List<Selection> copies,
      RolledUpTarget target,
      HeededDeletes deletes,
      boolean withBuckets)
      throws IOException {
    ClusterSettings settings = target.settings();
    if (!withBuckets) {
      rollups.checkRestore(scan, copies, settings);
    }
    var range = new RestoredRange(copies.getFirst(), scan.backup().settings(), settings);
    var writer =
        new RestoreWriter(
            client,
            withBuckets
                ? target.url("ns") + "&rollups=" + rollups.parameter()
                : gateway() + "/api/v1/import?precision=ns",
            ReplicaFilters.of(settings).label(),
            deletes);
    Importer importer = writer.importer();
    List<Selection> read = withBuckets ? target.inWholeBuckets() : copies;
    long series;
    try {
      series =
          withProgress(
              () ->
                  PointRestore.copy(
                      scan, read, settings, writer, range, new ShownPoints(client, gateway())),
              () -> "restored %,d points".formatted(importer.stored()));
    } catch (IOException | MalformedException failure) {
      throw new IOException(
          failure.getMessage()
              + ". The restore stopped partway, "
              + (withBuckets ? RolledUpTarget.AFTER_A_STOP : "and is safe to repeat"),
          failure);
    }
    String text =
        "restored %,d points of %,d series from %s"
            .formatted(importer.stored(), series, scan.backup().title());
    if (range.textsLeftOut() > 0) {
      System.err.printf("Warning: left out %,d texts, which rollups drop%n", range.textsLeftOut());
    }
    if (!deletes.isEmpty()) {
      System.err.println("Warning: deletes were made meanwhile, and it left their points out");
    }
    ErasureOptions.refuseIfDeletedMeanwhile(
        text, limit -> scan.deletedMeanwhile(read, limit, new CopyThreads()));
    if (importer.rejected() > 0) {
      throw new IOException(text + ", and the cluster refused %,d".formatted(importer.rejected()));
    }
    return ErasureOptions.result(
        JsonNodeFactory.instance
            .objectNode()
            .put("series", series)
            .put("points", importer.stored()),
        text,
        scan.erasures().ids(),
        scan.undoneDeletes());
  }

  private Result restoreCluster(ClusterClient client, String location, OptionalLong chosen)
      throws IOException {
    ObjectStore source = s3.open(from);
    ObjectStore target = s3.create(location);
    Copier copier = new Copier(source, target, new CopyThreads());
    Restore restore = new Restore(copier, chosen, acceptLoss);
    if (restore.lacksCheckpointNotes() && !acceptLoss) {
      throw new StartupException(
          from
              + " is from before a finalized 0.6.0, so nothing shows whether it has lost a region's"
              + " newest manifest; --accept-data-loss restores it, and prints how far each region"
              + " got");
    }
    List<List<String>> founders = founders(restore.original());
    erasures.learn(restore.erasures(), client, s3, null);
    erasures.settleDoubts(
        restore.erasures(), limit -> search(source, restore, BackupScan::doubtfulSeries, limit));
    if (restore.erasures().mayLackLines()) {
      erasures.settleUnrecorded(
          limit -> search(source, restore, BackupScan::unrecordedSeries, limit));
    }
    StoreCheck.run(target);
    ClusterSpec cluster;
    try {
      cluster =
          withProgress(
              () -> restore.run(UUID.randomUUID().toString(), founders),
              () -> CopyThreads.describe(copier.progress().counts()));
    } catch (DataLossException loss) {
      throw new IOException(loss.getMessage() + "; --accept-data-loss restores the rest", loss);
    }
    Progress.Counts counts = copier.progress().counts();
    ObjectNode summary =
        JsonNodeFactory.instance
            .objectNode()
            .put("cluster", cluster.id())
            .put("regions", counts.regions());
    for (Restore.Position position : restore.positions()) {
      String newest =
          position.newestNanos().isEmpty()
              ? "none"
              : Instant.EPOCH.plusNanos(position.newestNanos().getAsLong()).toString();
      summary
          .withArray("positions")
          .addObject()
          .put("region", position.region())
          .put("sequence", position.sequence())
          .put("newest_point", newest);
      System.err.printf(
          "region %d is restored up to sequence %d; its newest point: %s%n",
          position.region(), position.sequence(), newest);
    }
    return ErasureOptions.result(
        summary,
        "restored %s as cluster %s: %s%nstart it on empty directories, with the log nodes %s"
                .formatted(
                    restore.backup().map(Catalog::title).orElse("all that was flushed"),
                    cluster.id(),
                    CopyThreads.describe(counts),
                    String.join(
                        ", ", founders.stream().flatMap(List::stream).distinct().sorted().toList()))
            + Reviews.describe(Reviews.since(new LevelStore(target).firstLevel())),
        restore.erasures().ids(),
        restore.erasures().plainDeletes());
  }

  private interface Search {
    Collection<String> run(BackupScan scan, List<Selection> asked, int limit, Workforce workforce)
        throws IOException;
  }

  private static Collection<String> search(
      ObjectStore source, Restore restore, Search search, int limit) throws IOException {
    Catalog backup =
        restore.backup().orElseThrow(() -> new IOException("only a backup can be searched"));
    try (PointRestore files = new PointRestore()) {
      BackupScan scan =
          files.open(source, OptionalLong.of(backup.number())).knowing(restore.erasures());
      return search.run(scan, List.of(Selection.of()), limit, new CopyThreads());
    }
  }

  private List<List<String>> founders(ClusterSpec original) {
    if (logNodes.isEmpty()) {
      return original.founders();
    }
    try {
      return ClusterSpec.plan(
              "", original.regions(), original.topics(), List.of(), LogNodes.zones(logNodes))
          .founders();
    } catch (IllegalArgumentException impossible) {
      throw new StartupException(String.valueOf(impossible.getMessage()), impossible);
    }
  }
}
