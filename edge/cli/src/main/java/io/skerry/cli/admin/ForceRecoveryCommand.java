package io.skerry.cli.admin;

import io.skerry.cli.options.S3Options;
import io.skerry.cli.options.StoreLocation;
import io.skerry.log.ForcedRecovery;
import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skerry force-recovery}. It goes to the store, since no controller may be running. */
@Command(
    name = "force-recovery",
    description = "Let a topic go on without log nodes that are lost for good. May lose writes.")
public final class ForceRecoveryCommand implements Callable<Integer> {
  @Mixin StoreLocation store = new StoreLocation();

  @Option(
      names = "--topic",
      required = true,
      paramLabel = "N",
      description = "The topic that waits.")
  int topic;

  @Option(
      names = "--survivors",
      required = true,
      split = ",",
      paramLabel = "NODE",
      description = "Its replicas that are left. The others must never start on their old disks.")
  List<String> survivors;

  @Option(
      names = "--accept-data-loss",
      description = "Confirm that writes held only by the lost nodes are given up.")
  boolean accepted;

  @Mixin S3Options s3 = new S3Options();

  @Override
  public Integer call() throws IOException {
    if (!accepted) {
      throw new StartupException(
          "this can lose acknowledged writes; confirm with --accept-data-loss");
    }
    try {
      ForcedRecovery.force(s3.open(store.location), topic, survivors);
    } catch (IllegalArgumentException mistake) {
      throw new StartupException(String.valueOf(mistake.getMessage()), mistake);
    }
    System.out.println("topic " + topic + " will go on with " + String.join(", ", survivors));
    return 0;
  }
}
