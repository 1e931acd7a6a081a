package io.skerry.cli.admin;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.cli.options.S3Options;
import io.skerry.cli.options.StoreLocation;
import io.skerry.log.ForcedRecovery;
import io.skerry.logclient.LostEntry;
import io.skerry.runtime.StartupException;
import io.skerry.storage.backup.RecoveryBaseline;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
      description = "Every topic instead, each with all its members unless --survivors is given.")
  boolean allTopics;

  @Option(
      names = "--survivors",
      split = ",",
      paramLabel = "NODE",
      description = "Its members whose disks are left, demoted ones too. Each must start again.")
  List<String> survivors = new ArrayList<>();

  @Option(
      names = "--accept-data-loss",
      description =
          "Confirm that unflushed writes which only the lost disks held are given up. Without it,"
              + " the plan is only shown.")
  boolean accepted;

  @Mixin S3Options s3 = new S3Options();

  @Override
  public Integer call() throws IOException {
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
    try {
      force(objects, cluster);
    } catch (IllegalArgumentException mistake) {
      throw new StartupException(String.valueOf(mistake.getMessage()), mistake);
    }
    return 0;
  }

  /** The whole plan is checked and shown before any topic is forced. */
  private void force(ObjectStore objects, ClusterSpec cluster) throws IOException {
    var _ = new LevelStore(objects).writableLevel();
    Map<Integer, List<String>> members = ForcedRecovery.members(objects, cluster);
    if (topic != null) {
      members.keySet().retainAll(List.of(topic));
      if (members.isEmpty()) {
        throw new StartupException("topic " + topic + " does not exist or has never started");
      }
    }
    Map<Integer, List<String>> plan = ForcedRecovery.plan(members, survivors);
    for (Map.Entry<Integer, List<String>> step : plan.entrySet()) {
      int id = step.getKey();
      describe(id, members.getOrDefault(id, List.of()), step.getValue());
      RecoveryBaseline.lostObjects(objects, cluster, id)
          .forEach(
              (region, keys) ->
                  System.out.printf(
                      "region %d will not be readable in full: the store has lost %s. Put that"
                          + " back, or restore a backup%n",
                      region, String.join(", ", keys)));
      RecoveryBaseline.lostTables(objects, cluster, id)
          .forEach(
              (region, loss) ->
                  System.out.printf(
                      "region %d loses any unflushed writes to the series in its table: %s. Put"
                          + " that back to keep them%n",
                      region, loss));
      for (LostEntry lost : RecoveryBaseline.lostEntries(objects, cluster, id)) {
        System.out.printf(
            "region %d loses entry %d, which every replica lacks, and %s%n",
            lost.region(),
            lost.sequence(),
            lost.region() == cluster.controlRegion()
                ? "the controller's later placements and drains"
                : "the unflushed writes that cannot be read without it");
      }
    }
    if (!accepted) {
      throw new StartupException(
          "this can lose acknowledged writes; confirm with --accept-data-loss");
    }
    for (Map.Entry<Integer, List<String>> step : plan.entrySet()) {
      int id = step.getKey();
      ForcedRecovery.force(
          objects, id, step.getValue(), () -> RecoveryBaseline.prepare(objects, cluster, id));
      System.out.println("topic " + id + " will go on with " + String.join(", ", step.getValue()));
    }
    System.out.println(
        "start the nodes. If a topic then waits, skerry unflushed says what it asks");
  }

  private static void describe(int topic, List<String> members, List<String> kept) {
    List<String> leftOut = members.stream().filter(node -> !kept.contains(node)).toList();
    System.out.printf(
        "topic %d keeps what the store has, and what is on the disk of %s at the next start. It"
            + " loses every other write%s%s%n",
        topic,
        String.join(" or ", kept),
        leftOut.isEmpty() ? "" : ", even if " + String.join(" or ", leftOut) + " has it",
        kept.size() > 1 ? "" : ". It serves once a second log node runs");
  }
}
