package io.skerry.cli.admin;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.cli.node.LogNodes;
import io.skerry.cli.options.S3Options;
import io.skerry.cli.options.StoreLocation;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.store.StoreCheck;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.DataLossException;
import io.skerry.storage.backup.Restore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skerry restore}. It only reads its source. */
@Command(
    name = "restore",
    description = "Make a new cluster in an empty store, from a backup or a cluster's own store.")
public final class RestoreCommand implements Callable<Integer> {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "STORE",
      description = "A store of backups, or a cluster's own store.")
  String from;

  @Mixin StoreLocation store = new StoreLocation();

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

  @Mixin S3Options s3 = new S3Options();

  @Override
  public Integer call() throws IOException {
    ObjectStore source = s3.open(from);
    ObjectStore target = s3.create(store.location);
    Copier copier = new Copier(source, target, new CopyThreads());
    Restore restore =
        new Restore(
            copier, number == null ? OptionalLong.empty() : OptionalLong.of(number), acceptLoss);
    List<List<String>> founders = founders(restore.original());
    StoreCheck.run(target);
    ClusterSpec cluster;
    try {
      cluster =
          AdminCommand.withProgress(
              () -> restore.run(UUID.randomUUID().toString(), founders),
              () -> CopyThreads.describe(copier.progress().counts()));
    } catch (DataLossException loss) {
      throw new StartupException(
          loss.getMessage() + "; --accept-data-loss restores the rest", loss);
    }
    String origin =
        restore
            .backup()
            .map(backup -> "backup %d of %s".formatted(backup.number(), backup.started()))
            .orElse("all that was flushed");
    System.out.printf(
        "restored %s as cluster %s: %s%nstart it on empty directories, with the log nodes %s%n",
        origin,
        cluster.id(),
        CopyThreads.describe(copier.progress().counts()),
        String.join(", ", founders.stream().flatMap(List::stream).distinct().sorted().toList()));
    return 0;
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
