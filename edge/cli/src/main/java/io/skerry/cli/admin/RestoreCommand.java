package io.skerry.cli.admin;

import io.skerry.api.read.PointSelection;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.LevelStore;
import io.skerry.base.format.Reviews;
import io.skerry.cli.node.LogNodes;
import io.skerry.cli.options.S3Options;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.store.StoreCheck;
import io.skerry.series.Selection;
import io.skerry.storage.backup.BackupScan;
import io.skerry.storage.backup.Backups;
import io.skerry.storage.backup.Catalog;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.DataLossException;
import io.skerry.storage.backup.LaterErasures;
import io.skerry.storage.backup.LaterErasures.Kinship;
import io.skerry.storage.backup.Progress;
import io.skerry.storage.backup.Restore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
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

  @Option(
      names = "--erasures-from",
      paramLabel = "STORE",
      description =
          "The store, or a gateway's URL, of the cluster whose erasures since the backup are to be"
              + " applied (default: the store that was backed up).")
  @Nullable String erasuresFrom;

  @Option(
      names = "--accept-unknown-erasures",
      description =
          "Go on if the record of erasures cannot be read, though erased points may come back.")
  boolean acceptUnknownErasures;

  @Option(
      names = "--undo-erasure",
      split = ",",
      paramLabel = "ID",
      description = "Bring back the points of a purged delete that was a mistake.")
  List<Long> undone = List.of();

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
    refuse("goes with --match", "--start", "--end", "--url");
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
      Importer importer =
          new Importer(client, gateway() + "/api/v1/import?precision=ns", List.of());
      GatewayStore running = GatewayStore.connect(client, admin);
      CopyCheck copies = new CopyCheck(source, s3);
      boolean hasSameId = CopyCheck.holds(running, scan.backup().cluster());
      Kinship kinship = hasSameId ? copies.kinshipOf(running) : Kinship.SAME;
      scan.erasures().learnFrom(running, kinship);
      learnErasures(
          scan.erasures(),
          client,
          copies,
          hasSameId && kinship == Kinship.SAME ? Optional.empty() : new Backups(source).latest());
      long series;
      try {
        series =
            withProgress(
                () -> PointRestore.copy(scan, selections, importer),
                () -> "restored %,d points".formatted(importer.stored()));
      } catch (IOException | MalformedException failure) {
        throw new IOException(
            failure.getMessage() + ". The restore stopped partway, and is safe to repeat", failure);
      }
      String text =
          "restored %,d points of %,d series from %s"
              .formatted(importer.stored(), series, name(scan.backup()));
      if (importer.rejected() > 0) {
        throw new IOException(
            text + ", and the cluster refused %,d".formatted(importer.rejected()));
      }
      return result(
          JsonNodeFactory.instance
              .objectNode()
              .put("series", series)
              .put("points", importer.stored()),
          text,
          scan.erasures());
    }
  }

  private Result restoreCluster(ClusterClient client, String location, OptionalLong chosen)
      throws IOException {
    ObjectStore source = s3.open(from);
    ObjectStore target = s3.create(location);
    Copier copier = new Copier(source, target, new CopyThreads());
    Restore restore = new Restore(copier, chosen, acceptLoss);
    List<List<String>> founders = founders(restore.original());
    learnErasures(
        restore.erasures(), client, new CopyCheck(source, s3), new Backups(source).latest());
    StoreCheck.run(target);
    ClusterSpec cluster;
    try {
      cluster =
          withProgress(
              () -> restore.run(UUID.randomUUID().toString(), founders),
              () -> CopyThreads.describe(copier.progress().counts()));
    } catch (DataLossException loss) {
      throw new StartupException(
          loss.getMessage() + "; --accept-data-loss restores the rest", loss);
    }
    Progress.Counts counts = copier.progress().counts();
    return result(
        JsonNodeFactory.instance
            .objectNode()
            .put("cluster", cluster.id())
            .put("regions", counts.regions()),
        "restored %s as cluster %s: %s%nstart it on empty directories, with the log nodes %s"
                .formatted(
                    restore.backup().map(RestoreCommand::name).orElse("all that was flushed"),
                    cluster.id(),
                    CopyThreads.describe(counts),
                    String.join(
                        ", ", founders.stream().flatMap(List::stream).distinct().sorted().toList()))
            + Reviews.describe(Reviews.since(new LevelStore(target).firstLevel())),
        restore.erasures());
  }

  /** Adds the erasures that came after the latest backup, which only their cluster knows of. */
  private void learnErasures(
      LaterErasures erasures, ClusterClient client, CopyCheck copies, Optional<Catalog> latest)
      throws IOException {
    if (erasuresFrom != null) {
      ObjectStore named =
          erasuresFrom.matches("https?://.+")
              ? GatewayStore.connect(client, erasuresFrom.replaceAll("/+$", "") + "/admin")
              : s3.open(erasuresFrom);
      if (ClusterSpec.load(named).isEmpty()) {
        throw new StartupException(erasuresFrom + " holds no cluster");
      }
      erasures.learnFrom(named, copies.isEarlierCopy(named) ? Kinship.EARLIER_COPY : Kinship.SAME);
    } else if (latest.isPresent()) {
      try {
        erasures.learnFrom(originOf(latest.get(), copies));
      } catch (IOException | MalformedException lost) {
        goOnWithout(
            "the erasures after %s are unknown, since the cluster's own store cannot be read (%s)"
                .formatted(
                    name(latest.get()),
                    lost instanceof NoSuchFileException gone
                        ? gone.getFile() + " does not exist"
                        : lost.getMessage()),
            "If that store has moved or has a successor, give it as --erasures-from");
      }
    }
    if (!erasures.unreadPages().isEmpty()) {
      goOnWithout(
          "the erasures in %s are unknown, since no sound copy was found"
              .formatted(String.join(", ", erasures.unreadPages())),
          "If a cluster's store has one, give that as --erasures-from");
    }
    erasures.undo(Set.copyOf(undone));
  }

  private void goOnWithout(String unknown, String remedy) {
    if (!acceptUnknownErasures) {
      throw new StartupException(
          "%s. %s. Otherwise --accept-unknown-erasures restores without them, and their points come back"
              .formatted(unknown, remedy));
    }
    System.err.println(unknown + ". Repeat any such erasure");
  }

  private ObjectStore originOf(Catalog backup, CopyCheck copies) throws IOException {
    if (backup.source().store().isEmpty()) {
      throw new IOException("the backup does not say where it is");
    }
    ObjectStore origin = s3.open(backup.source().store());
    if (!CopyCheck.holds(origin, backup.cluster())) {
      throw new IOException(backup.source().store() + " no longer holds it");
    } else if (copies.isEarlierCopy(origin)) {
      throw new IOException(
          backup.source().store() + " holds a copy that is older than the backup");
    }
    return origin;
  }

  private static String name(Catalog backup) {
    return "backup %d of %s".formatted(backup.number(), backup.started());
  }

  private static Result result(ObjectNode summary, String text, LaterErasures erasures) {
    List<Long> ids = erasures.ids();
    ids.forEach(summary.putArray("erasures")::add);
    return new Result(
        summary,
        ids.isEmpty() ? text : text + "\nleft out what was erased since, by the deletes " + ids);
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
