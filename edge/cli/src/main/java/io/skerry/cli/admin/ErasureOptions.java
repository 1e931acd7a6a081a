package io.skerry.cli.admin;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.cli.options.S3Options;
import io.skerry.runtime.StartupException;
import io.skerry.series.retention.AuditLine;
import io.skerry.storage.backup.Catalog;
import io.skerry.storage.backup.LaterErasures;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** What a restore is told about later deletes, and what it says of them. */
final class ErasureOptions {
  private static final int DOUBTS_SHOWN = 100;
  private static final int UNRECORDED_SHOWN = 10;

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

  @Option(
      names = "--older-erasures",
      paramLabel = "apply|ignore",
      description =
          "What to do with another cluster's erasures that only the clocks put before the backup.")
  @Nullable String olderErasures;

  @Option(
      names = "--keep-deletes",
      description = "Leave out the points of every delete since the backup, purged or not.")
  boolean keepDeletes;

  @Option(
      names = "--undo-deletes",
      description =
          "Bring back the points of the deletes since the backup that nobody purged, as --match"
              + " does by default.")
  boolean undoDeletes;

  @Option(
      names = "--doubtful-erasures",
      paramLabel = "apply|ignore",
      description =
          "What to do with the backup's series that a later InfluxDB delete may or may not have"
              + " meant.")
  @Nullable String doubtfulErasures;

  /** Names some of the points to be restored that a later delete may have meant. */
  interface DoubtSearch {
    Collection<String> run(int limit) throws IOException;
  }

  /**
   * Adds the erasures that came after the latest backup, which only their cluster knows of.
   *
   * @param receiver the cluster that is to get the points, if it runs already
   */
  void learn(
      LaterErasures erasures, ClusterClient client, S3Options s3, @Nullable GatewayStore receiver)
      throws IOException {
    if (olderErasures != null && !olderErasures.matches("apply|ignore")) {
      throw new StartupException("--older-erasures is apply or ignore");
    } else if (doubtfulErasures != null && !doubtfulErasures.matches("apply|ignore")) {
      throw new StartupException("--doubtful-erasures is apply or ignore");
    } else if (keepDeletes && undoDeletes) {
      throw new StartupException("give only one of --keep-deletes and --undo-deletes");
    }
    Catalog latest = erasures.latestBackup().orElse(null);
    boolean intoOriginal =
        receiver != null
            && latest != null
            && latest.isTakenFrom(receiver)
            && latest.isTakenAt(receiver.location());
    if (receiver != null && intoOriginal) {
      erasures.learnFrom(receiver);
    }
    if (erasuresFrom != null) {
      ObjectStore named =
          erasuresFrom.matches("https?://.+")
              ? GatewayStore.connect(client, erasuresFrom.replaceAll("/+$", "") + "/admin")
              : s3.open(erasuresFrom);
      if (ClusterSpec.load(named).isEmpty()) {
        throw new StartupException(erasuresFrom + " holds no cluster");
      }
      erasures.learnFrom(named);
    } else if (latest != null && !intoOriginal) {
      try {
        erasures.learnFrom(originOf(latest, s3));
      } catch (IOException | MalformedException lost) {
        goOnWithout(
            "the erasures after %s are unknown, since the cluster's own store cannot be read (%s)"
                .formatted(
                    latest.title(),
                    lost instanceof NoSuchFileException gone
                        ? gone.getFile() + " does not exist"
                        : lost.getMessage()),
            "If that store has moved or has a successor, give it as --erasures-from");
      }
    }
    if (receiver != null && !intoOriginal) {
      erasures.learnFromAnother(receiver);
    }
    if ("ignore".equals(olderErasures)) {
      erasures.ignoreOlder();
    } else if (olderErasures == null && !erasures.older().isEmpty()) {
      throw new StartupException(
          "another cluster has made these erasures, and only the clocks say that they came before the backup:%s%nIf they did, give --older-erasures ignore. With --older-erasures apply their points are left out"
              .formatted(describe(erasures.older())));
    }
    if (!erasures.unreadPages().isEmpty()) {
      goOnWithout(
          "the erasures in %s are unknown, since no sound copy was found"
              .formatted(String.join(", ", erasures.unreadPages())),
          "If a cluster's store has one, give that as --erasures-from");
    }
    if (keepDeletes) {
      erasures.keepPlainDeletes();
    } else if (receiver == null && !undoDeletes && !erasures.plainDeletes().isEmpty()) {
      throw new StartupException(
          "these deletes came after the backup:%s%nGive --keep-deletes to leave their points out, or --undo-deletes to bring them back"
              .formatted(describe(erasures.plainDeletes())));
    }
    erasures.undo(Set.copyOf(undone));
    List<AuditLine> duringBackup =
        keepDeletes
            ? List.of()
            : erasures.undoPlainDeletes().stream().filter(erasures::mayLackPointsOf).toList();
    if (!duringBackup.isEmpty()) {
      System.err.println(
          "Warning: these deletes were made while the backup ran, and it lacks their points in some"
              + " regions. An earlier backup may have those:"
              + describe(duringBackup));
    }
  }

  /** Stops if the restore has points that an erasure may have meant, and nobody has said. */
  void settleDoubts(LaterErasures erasures, DoubtSearch search) throws IOException {
    if ("apply".equals(doubtfulErasures)) {
      erasures.takeDoubts();
    }
    if (doubtfulErasures != null || erasures.withDoubts().isEmpty()) {
      return;
    }
    String remedy = "Give --doubtful-erasures apply to leave them out, or ignore to restore them";
    Collection<String> found;
    try {
      found = search.run(DOUBTS_SHOWN + 1);
    } catch (IOException | MalformedException failure) {
      throw new IOException(
          "cannot look for series that a later InfluxDB delete may have meant: %s. %s"
              .formatted(failure.getMessage(), remedy),
          failure);
    }
    if (!found.isEmpty()) {
      throw new StartupException(
          "a later InfluxDB delete may have meant these series too, and would have been refused if the cluster had still had them:%n  %s%s%n%s"
              .formatted(
                  found.stream().limit(DOUBTS_SHOWN).collect(Collectors.joining("\n  ")),
                  found.size() > DOUBTS_SHOWN ? "\n  and more" : "",
                  remedy));
    }
  }

  /** Stops if the restore has points that an erasure without a record may have meant. */
  void settleUnrecorded(DoubtSearch search) throws IOException {
    Collection<String> found = acceptUnknownErasures ? List.of() : search.run(UNRECORDED_SHOWN);
    if (!found.isEmpty()) {
      throw new StartupException(
          "the backup is from 0.8.0 or earlier, which kept no record of some InfluxDB deletes of points that had expired or been deleted. Those may have meant series such as:%n  %s%nGive --accept-unknown-erasures to restore them, and then repeat any such erasure"
              .formatted(String.join("\n  ", found)));
    }
  }

  /** Fails if a running cluster may have got points back that were deleted during the restore. */
  static void refuseIfDeletedMeanwhile(String restored, DoubtSearch search) throws IOException {
    Collection<String> found = search.run(DOUBTS_SHOWN);
    if (!found.isEmpty()) {
      throw new IOException(restored + ", but " + deletedMeanwhile(found));
    }
  }

  /**
   * The same for a restore that has failed. Its repeat will take those deletes for earlier ones.
   */
  static void warnIfDeletedMeanwhile(DoubtSearch search) {
    try {
      Collection<String> found = search.run(DOUBTS_SHOWN);
      if (!found.isEmpty()) {
        System.err.println("Warning: it may have written points, and " + deletedMeanwhile(found));
      }
    } catch (IOException | MalformedException _) {
      System.err.println(
          "Warning: if any of these points were deleted while it ran, they may be back. Repeat"
              + " such deletes and their purges");
    }
  }

  private static String deletedMeanwhile(Collection<String> series) {
    return "deletes of some of them ran meanwhile, and their points may be back. Repeat those deletes and their purges. They took series such as:%n  %s"
        .formatted(String.join("\n  ", series));
  }

  private void goOnWithout(String unknown, String remedy) {
    if (!acceptUnknownErasures) {
      throw new StartupException(
          "%s. %s. Otherwise --accept-unknown-erasures restores without them, and their points come back"
              .formatted(unknown, remedy));
    }
    System.err.println(unknown + ". Repeat any such erasure");
  }

  private static ObjectStore originOf(Catalog backup, S3Options s3) throws IOException {
    if (backup.source().store().isEmpty()) {
      throw new IOException("the backup does not say where it is");
    }
    ObjectStore origin = s3.open(backup.source().store());
    if (!backup.isTakenFrom(origin)) {
      throw new IOException(
          backup.source().store()
              + " no longer holds it, or holds a copy that is older than the backup");
    }
    return origin;
  }

  static AdminCommand.Result result(
      ObjectNode summary, String text, List<Long> ids, List<AuditLine> plain) {
    ids.forEach(summary.putArray("erasures")::add);
    plain.stream().map(AuditLine::id).forEach(summary.putArray("undone_deletes")::add);
    return new AdminCommand.Result(
        summary,
        text
            + (ids.isEmpty() ? "" : "\nleft out what was erased since, by the deletes " + ids)
            + (plain.isEmpty()
                ? ""
                : "\n"
                    + "did not apply these later deletes, which were never purged, so their"
                    + " points are back:"
                    + describe(plain)));
  }

  /** A line for each. */
  private static String describe(List<AuditLine> deletes) {
    StringBuilder text = new StringBuilder();
    for (AuditLine line : deletes) {
      AuditLine.Masked deleted = line.deleted().orElseThrow();
      text.append(
          "\n  %d, asked for at %s: %s"
              .formatted(
                  line.id(), Instant.ofEpochMilli(line.askedAtMillis()), deleted.selectors()));
      if (deleted.minNanos() > Long.MIN_VALUE) {
        text.append(" from ").append(Instant.EPOCH.plusNanos(deleted.minNanos()));
      }
      if (deleted.maxNanos() < Long.MAX_VALUE) {
        text.append(" through ").append(Instant.EPOCH.plusNanos(deleted.maxNanos()));
      }
    }
    return text.toString();
  }
}
