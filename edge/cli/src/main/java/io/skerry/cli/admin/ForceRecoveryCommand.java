package io.skerry.cli.admin;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.cli.options.S3Options;
import io.skerry.cli.options.StoreLocation;
import io.skerry.log.ForcedRecovery;
import io.skerry.runtime.StartupException;
import io.skerry.storage.backup.RecoveryBaseline;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code skerry force-recovery}. It goes to the store, since no controller may be running. */
@Command(
    name = "force-recovery",
    description = "Let a topic go on after log disks are lost or rolled back. May lose writes.")
public final class ForceRecoveryCommand implements Callable<Integer> {
  @Spec CommandSpec command = CommandSpec.create();

  @Mixin StoreLocation store = new StoreLocation();

  @Option(names = "--topic", paramLabel = "N", description = "The topic that waits.")
  @Nullable Integer topic;

  @Option(
      names = "--all-topics",
      description = "Every topic instead, each with all its voters unless --survivors is given.")
  boolean allTopics;

  @Option(
      names = "--survivors",
      split = ",",
      paramLabel = "NODE",
      description = "Its replicas that are left. The others must never start on their old disks.")
  List<String> survivors = new ArrayList<>();

  @Option(
      names = "--accept-data-loss",
      description = "Confirm that unflushed writes which only the lost disks held are given up.")
  boolean accepted;

  @Mixin S3Options s3 = new S3Options();

  @Override
  public Integer call() throws IOException {
    if (!accepted) {
      throw new StartupException(
          "this can lose acknowledged writes; confirm with --accept-data-loss");
    }
    if (allTopics == (topic != null)) {
      throw new ParameterException(command.commandLine(), "give either --topic or --all-topics");
    }
    if (topic != null && survivors.isEmpty()) {
      throw new ParameterException(command.commandLine(), "--topic needs --survivors");
    }
    ObjectStore objects = s3.open(store.location);
    ClusterSpec cluster =
        ClusterSpec.load(objects)
            .orElseThrow(() -> new StartupException(store.location + " holds no cluster"));
    Map<Integer, List<String>> plan = topic == null ? planAll(objects) : Map.of(topic, survivors);
    for (Map.Entry<Integer, List<String>> step : plan.entrySet()) {
      int id = step.getKey();
      try {
        ForcedRecovery.force(
            objects, id, step.getValue(), () -> RecoveryBaseline.prepare(objects, cluster, id));
      } catch (IllegalArgumentException mistake) {
        throw new StartupException(String.valueOf(mistake.getMessage()), mistake);
      }
      System.out.println("topic " + id + " will go on with " + String.join(", ", step.getValue()));
    }
    return 0;
  }

  /** Each topic's voters that are among the survivors, checked before any topic is forced. */
  private Map<Integer, List<String>> planAll(ObjectStore objects) throws IOException {
    Map<Integer, List<String>> plan = new TreeMap<>();
    ForcedRecovery.voters(objects)
        .forEach(
            (id, voters) -> {
              List<String> left =
                  voters.stream()
                      .filter(v -> survivors.isEmpty() || survivors.contains(v))
                      .toList();
              if (left.isEmpty()) {
                throw new StartupException(
                    "name a survivor for topic %d, if only on an empty directory: one of %s"
                        .formatted(id, String.join(", ", voters)));
              }
              plan.put(id, left);
            });
    return plan;
  }
}
