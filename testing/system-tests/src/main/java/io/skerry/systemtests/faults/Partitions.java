package io.skerry.systemtests.faults;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.NetworkInterface;
import java.util.List;

/**
 * Drops packets between chosen nodes on loopback, while clients still reach them all.
 *
 * <p>Each node runs under a group id of its own, by which the firewall knows its sockets. Whenever
 * a node sends, it sets its bit in the connection's mark, so the mark names both ends.
 */
final class Partitions {
  private static final int FIRST_GROUP = 61_000;
  private static final String TABLE =
      """
      table inet skerry {
        chain mark_ends { type filter hook output priority 0; }
        chain cuts { type filter hook output priority 1; }
        chain lose { type filter hook input priority 0; meta mark 1 drop; }
      }
      """;

  private final List<NodeProcess> nodes;

  /** Puts each node of a stopped cluster in its group, for when it next starts. */
  Partitions(LocalCluster cluster) throws IOException, InterruptedException {
    if (NetworkInterface.networkInterfaces().anyMatch(found -> !found.getName().equals("lo"))) {
      throw new IOException("partitions change the firewall, so they need a private network");
    }
    this.nodes = cluster.nodes();
    Programs.run("nft", TABLE);
    for (NodeProcess node : nodes) {
      addRule(
          "mark_ends meta skgid %d ct mark set ct mark or %d".formatted(group(node), bit(node)));
      node.launchThrough(List.of("setpriv", "--clear-groups", "--regid=" + group(node)));
    }
  }

  /** Cuts some nodes off from all the others, both ways. */
  void isolate(List<NodeProcess> side) throws IOException, InterruptedException {
    List<NodeProcess> others = nodes.stream().filter(node -> !side.contains(node)).toList();
    cut(side, others);
    cut(others, side);
  }

  /** Loses what the senders send to the receivers, but not the other way. */
  void cut(List<NodeProcess> senders, List<NodeProcess> receivers)
      throws IOException, InterruptedException {
    for (NodeProcess sender : senders) {
      long mask = receivers.stream().filter(r -> !r.equals(sender)).mapToLong(this::bit).sum();
      addRule(
          "cuts meta skgid %d ct mark and %d != 0 meta mark set 1".formatted(group(sender), mask));
    }
  }

  /** Loses some of the packets that a node sends to the others, so that TCP sends them again. */
  void lose(NodeProcess sender, int percent) throws IOException, InterruptedException {
    long mask = nodes.stream().filter(r -> !r.equals(sender)).mapToLong(this::bit).sum();
    addRule(
        "cuts meta skgid %d ct mark and %d != 0 numgen random mod 100 < %d meta mark set 1"
            .formatted(group(sender), mask, percent));
  }

  void heal() throws IOException, InterruptedException {
    Programs.run("nft", "flush chain inet skerry cuts");
  }

  private static void addRule(String rule) throws IOException, InterruptedException {
    Programs.run("nft", "add rule inet skerry " + rule);
  }

  private int group(NodeProcess node) {
    return FIRST_GROUP + nodes.indexOf(node);
  }

  private long bit(NodeProcess node) {
    return 1L << nodes.indexOf(node);
  }
}
