package io.skerry.cli.admin;

import static java.util.stream.Collectors.joining;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.cli.node.NodeFolder;
import io.skerry.cli.options.S3Options;
import io.skerry.cli.options.StoreLocation;
import io.skerry.log.ForcedRecovery;
import io.skerry.log.state.ReplayQuestion;
import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skerry unflushed}. It goes to the store, since no controller may be running. */
@Command(
    name = "unflushed",
    description = "Show, replay, export or discard the writes that wait after a forced recovery.")
public final class UnflushedCommand implements Callable<Integer> {
  @Mixin StoreLocation store = new StoreLocation();

  @Option(
      names = "--replay",
      description = "Replay them. Right unless other disks have stood in for these.")
  boolean replay;

  @Option(
      names = "--discard",
      description = "Go on without them. With --replay, only without those of --regions.")
  boolean discard;

  @Option(
      names = "--export",
      paramLabel = "FILE",
      description = "Write the unflushed points in --dir to a file for skerry import.")
  @Nullable Path export;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The directory of a stopped log node, or a copy of one. It is not changed.")
  @Nullable Path directory;

  @Option(
      names = "--aside",
      paramLabel = "NAME",
      description = "Export a log that was set aside in --dir, such as aside-0-12-3400.")
  @Nullable String aside;

  @Option(
      names = "--regions",
      split = ",",
      paramLabel = "N",
      description = "Act only on these regions (default: all).")
  List<Integer> regions = new ArrayList<>();

  @Mixin S3Options s3 = new S3Options();

  @Override
  public Integer call() throws IOException {
    if ((export == null) != (directory == null) || (aside != null && export == null)) {
      throw new StartupException("--export and --dir go together, and --aside needs both");
    } else if (export != null && (replay || discard)) {
      throw new StartupException("export first, and then replay or discard in a second command");
    } else if (replay && discard && regions.isEmpty()) {
      throw new StartupException("with both --replay and --discard, name the --regions to discard");
    }
    ObjectStore objects = s3.open(store.location);
    ClusterSpec cluster =
        ClusterSpec.load(objects)
            .orElseThrow(() -> new StartupException(store.location + " holds no cluster"));
    var _ = new LevelStore(objects).readableLevel();
    if (export != null && directory != null) {
      return export(objects, cluster, directory, export) ? 0 : 1;
    }
    Collection<ReplayQuestion> open = ReplayQuestion.open(objects).values();
    if (replay || discard) {
      answer(objects, open);
    } else {
      show(open, ForcedRecovery.voters(objects));
    }
    return 0;
  }

  private boolean export(ObjectStore objects, ClusterSpec cluster, Path node, Path file)
      throws IOException {
    if (!Files.isDirectory(node.resolve("data"))) {
      throw new StartupException(node + " is not the directory of a log node");
    }
    try (NodeFolder folder = NodeFolder.toRead(node)) {
      folder.checkBelongsTo(cluster.id());
      return new LogExport(objects, cluster)
          .run(node.resolve("data"), aside == null ? "" : aside + ".", regions, file);
    }
  }

  private void show(Collection<ReplayQuestion> open, Map<Integer, List<String>> voters) {
    for (ReplayQuestion question : open) {
      System.out.printf(
          "topic %d waits, on %s: --regions %s%n",
          question.topic(),
          String.join(", ", voters.getOrDefault(question.topic(), List.of())),
          commas(question.regionIds()));
      for (ReplayQuestion.Region region : question.regions()) {
        System.out.printf(
            "  region %d has entries %d to %d, and the store's newest manifest ends at %d%s%n",
            region.id(),
            region.logged().sequence() + 1,
            region.lastSequence(),
            region.stored().sequence(),
            region.mayPrecedeDelete() ? ". They may be older than a delete: no replay" : "");
      }
    }
    System.out.print(
        open.isEmpty()
            ? "nothing waits\n"
            : """
            Have these disks been out of service while others stood in for them, as after a
            rollback or an earlier forced recovery? A survivor that only lagged or was cut off has not.
            If not, run this again with --replay.
            If they have, or you cannot tell, a replay may undo later writes and deletes. Then stop one
            of those log nodes, and run this with --export FILE --dir DIR --regions ..., and then
            with --discard. Once the cluster serves, run skerry import FILE.
            """);
  }

  /** Every answer is checked before any is stored. */
  private void answer(ObjectStore objects, Collection<ReplayQuestion> open) throws IOException {
    List<Integer> waiting = open.stream().flatMap(it -> it.regionIds().stream()).toList();
    if (waiting.isEmpty() || !waiting.containsAll(regions)) {
      throw new StartupException(
          waiting.isEmpty()
              ? "nothing waits. A topic asks a few seconds after its survivors have started"
              : "the regions that wait are " + commas(waiting));
    }
    List<Integer> named = regions.isEmpty() ? waiting : regions;
    List<Integer> discarded = discard ? named : List.of();
    List<ReplayQuestion> answered =
        open.stream()
            .filter(it -> (replay && discard) || it.regionIds().stream().anyMatch(named::contains))
            .toList();
    for (ReplayQuestion question : answered) {
      if (replay != discard && !named.containsAll(question.regionIds())) {
        throw new StartupException(
            "topic %d needs an answer for all of its regions %s"
                .formatted(question.topic(), commas(question.regionIds())));
      }
      for (ReplayQuestion.Region region : question.regions()) {
        if (region.mayPrecedeDelete() && !discarded.contains(region.id())) {
          throw new StartupException(
              ("a replay of region %d could bring back deleted points. Export it, and add"
                      + " --discard --regions %<d")
                  .formatted(region.id()));
        }
      }
    }
    for (ReplayQuestion question : answered) {
      List<Integer> own = question.regionIds().stream().filter(discarded::contains).toList();
      question.answer(objects, own);
      System.out.printf(
          "topic %d replays the writes of %d regions, and discards those of %d%n",
          question.topic(), question.regions().size() - own.size(), own.size());
    }
  }

  private static String commas(List<Integer> ids) {
    return ids.stream().map(String::valueOf).collect(joining(","));
  }
}
