package io.skerry.gateway.replicas;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Setting;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.control.ControlLink;
import io.skerry.gateway.replicas.ReplicaMessage.Pair;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Leaves out the standby's copy of each sample of an HA pair, and takes the replica label off the
 * rest. Each gateway elects by itself and tells the others, so no write waits for another node.
 * Gateways that cannot reach each other may store both copies of a sample, or neither.
 */
public final class Replicas {
  /** The label in which the senders of a pair differ, or an empty text. */
  public static final Setting<String> LABEL = Setting.of("replica-label", String.class, "");

  /** A gateway of an earlier format level would go on storing each replica with its label. */
  private static final int FORMAT_LEVEL = 2;

  private static final int PAIRS_IN_A_MESSAGE = 1024;

  private final Loop loop;
  private final Partitioner partitioner;
  private final Collection<Address> gateways;
  private final Network.Channel<ReplicaMessage> channel;
  private final Pairs pairs;
  private final Metrics.Counter standbyPoints;
  private volatile byte[] label = new byte[0];

  /**
   * Call it on the loop.
   *
   * @param partitioner the gateway's own, by whose digests it numbers keys
   * @param gateways the other gateways, which the loop keeps up to date
   */
  public Replicas(
      NodeContext context,
      ControlLink link,
      Partitioner partitioner,
      Collection<Address> gateways,
      long memoryBytes) {
    loop = context.loop();
    this.partitioner = partitioner;
    this.gateways = gateways;
    pairs = new Pairs(memoryBytes);
    channel = context.network().open(ReplicaMessage.PROTOCOL, (_, message) -> receive(message));
    standbyPoints =
        context
            .metrics()
            .counter(
                "skerry_gateway_standby_points_total",
                "Points left out because the other replica of an HA pair is stored");
    configure(link.settings());
    link.watchSettings(this::configure);
  }

  /** The setting's value for a name or for {@code none}, or an IllegalArgumentException. */
  public static String labelOf(String name, int formatLevel) {
    if (name.equals("none")) {
      return "";
    } else if (!name.matches("[a-zA-Z_][a-zA-Z0-9_]{0,127}") || name.equals("__name__")) {
      throw new IllegalArgumentException("the replica label must be a label's name, or none");
    } else if (ReplicaRows.namesTarget(name)) {
      throw new IllegalArgumentException(
          "the replica label cannot be " + name + ", which tells different senders apart");
    } else if (formatLevel < FORMAT_LEVEL) {
      throw new IllegalArgumentException("a replica label needs `skerry upgrade --finalize` first");
    }
    return name;
  }

  /** The rows of a write that are to be stored. Any thread may call it. */
  public RoutedRows elected(RoutedRows rows) {
    byte[] name = label;
    if (name.length == 0) {
      return rows;
    }
    ReplicaRows sorted = new ReplicaRows(rows, name);
    if (sorted.scrapes().isEmpty()) {
      return rows;
    }
    // A timestamp far ahead would otherwise keep its sender elected long after it has died.
    long now = TimeUnit.MILLISECONDS.toNanos(loop.wallMillis());
    List<Election> elections = new ArrayList<>();
    List<Pair> changed = new ArrayList<>();
    for (Scrape scrape : sorted.scrapes()) {
      long oldest = Math.min(scrape.oldestNanos, now);
      long newest = Math.min(scrape.newestNanos, now);
      elections.add(
          pairs.elect(
              scrape.target, scrape.sharedLabels(), scrape.replica, oldest, newest, changed));
    }
    if (!changed.isEmpty()) {
      loop.post(() -> tell(changed));
    }
    RoutedRows kept = sorted.elected(elections, partitioner);
    standbyPoints.add(rows.points() - kept.points());
    return kept;
  }

  private void tell(List<Pair> changed) {
    for (int from = 0; from < changed.size(); from += PAIRS_IN_A_MESSAGE) {
      var message =
          new ReplicaMessage.Changed(
              changed.subList(from, Math.min(changed.size(), from + PAIRS_IN_A_MESSAGE)));
      gateways.forEach(gateway -> channel.send(gateway, message));
    }
  }

  private void receive(ReplicaMessage message) {
    switch (message) {
      case ReplicaMessage.Changed(List<Pair> changed) -> changed.forEach(pairs::merge);
    }
  }

  private void configure(ClusterSettings settings) {
    label = settings.get(LABEL).getBytes(UTF_8);
  }
}
