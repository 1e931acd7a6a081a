package io.skerry.cli.local;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.cli.node.LogNodes;
import io.skerry.cli.options.S3Options;
import io.skerry.cli.options.StoreLocation;
import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skerry init}. Running it again with the same options changes nothing. */
@Command(name = "init", description = "Format a new cluster, once, before its nodes start.")
public final class InitCommand implements Callable<Integer> {
  @Mixin StoreLocation store = new StoreLocation();

  @Option(
      names = "--log-nodes",
      required = true,
      split = ",",
      paramLabel = "NAME[@ZONE]",
      description = "The first log nodes, three or more.")
  List<String> logNodes;

  @Option(
      names = "--accept-zone-loss",
      description =
          "Format although the log nodes are in under three zones, so that losing one would stop"
              + " the cluster and could lose writes.")
  boolean acceptZoneLoss;

  @Mixin FormatOptions format = new FormatOptions();
  @Mixin S3Options s3 = new S3Options();

  @Override
  public Integer call() throws IOException {
    Map<String, String> zones = LogNodes.zones(logNodes);
    ObjectStore objects = s3.create(store.location);
    boolean existed = ClusterSpec.load(objects).isPresent();
    if (!existed && !acceptZoneLoss) {
      refuseTooFewZones(zones);
    }
    ClusterSpec cluster =
        format.loadOrFormat(
            objects,
            zones,
            found -> {
              checkFounders(found, zones);
              var _ = new LevelStore(objects).writableLevel();
              if (existed && !NodeDirectory.list(objects, Role.CONTROLLER).isEmpty()) {
                format.refuseChanges(SettingsStore.load(objects), found.partitionBy());
              }
            });
    System.out.printf(
        "%s cluster %s with %d regions on %d topics%n",
        existed ? "kept" : "formatted", cluster.id(), cluster.regions(), cluster.topics());
    return 0;
  }

  /** With three zones or more, each topic's founders are in different ones. */
  private static void refuseTooFewZones(Map<String, String> zones) {
    List<String> named =
        zones.values().stream().filter(zone -> !zone.isEmpty()).distinct().sorted().toList();
    if (!named.isEmpty()
        && named.size() < ClusterSpec.REPLICAS
        && zones.size() >= ClusterSpec.REPLICAS) {
      throw new StartupException(
          ("the log nodes name only the zone%s %s, so one zone's loss would stop the cluster and"
                  + " could lose acknowledged writes. Use three zones, or give --accept-zone-loss")
              .formatted(named.size() == 1 ? "" : "s", String.join(" and ", named)));
    }
  }

  private void checkFounders(ClusterSpec cluster, Map<String, String> zones) {
    for (List<String> founders : cluster.founders()) {
      if (!zones.keySet().containsAll(founders)) {
        throw new StartupException(
            store.location + " already holds a cluster, founded by " + founders);
      }
    }
  }
}
