package io.skerry.cli.node;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.FormatLevel;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.LevelException;
import io.skerry.base.format.Levels;
import io.skerry.runtime.NettyLoop;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.net.Greeting;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.security.SecureRandom;
import java.util.List;

/** How a process comes by its node's id, and how it gives the id up. */
final class Registration {
  private Registration() {}

  /**
   * Takes the node's next incarnation, which fences the last. A process that still answers keeps
   * the id, so that starting a second one by mistake disturbs nothing.
   *
   * @param bound where this process listens for its peers
   */
  static Incarnation take(
      NodeInfo self,
      InetSocketAddress bound,
      ObjectStore store,
      NettyLoop loop,
      NodeDirectory.AttemptListener listener)
      throws IOException {
    List<Incarnation> namesakes = NodeDirectory.namesakes(store, self.id());
    boolean founder =
        ClusterSpec.load(store).stream()
            .flatMap(cluster -> cluster.founders().stream())
            .anyMatch(founders -> founders.contains(self.id()));
    refuseIdOfAnotherRole(self, namesakes.stream().map(Incarnation::node).toList(), founder);
    for (Incarnation last : namesakes) {
      refuseIfRunning(last, bound, loop);
    }
    Incarnation taken =
        NodeDirectory.register(
                store, self, new SecureRandom().nextLong(1, Long.MAX_VALUE), listener)
            .orElseThrow(
                () -> StartupException.passing(name(self) + " is being started twice at once"));
    // Each role counts its own starts, so a namesake's record could pass for this node's latest.
    for (Incarnation last : namesakes) {
      if (last.node().role() != self.role()) {
        new LevelStore(store).forget(last);
      }
    }
    return taken;
  }

  static void refuseIfRunning(Incarnation last, InetSocketAddress bound, NettyLoop loop)
      throws IOException {
    if (!leadsTo(bound, last.node().address()) && Greeting.answers(last, loop)) {
      throw StartupException.passing(
          ("%s is already running at %s. Stop it first, or choose another --id. To run a copy of"
                  + " a running cluster, make it with skerry restore")
              .formatted(name(last.node()), last.node().address()));
    }
  }

  /**
   * Earlier releases let two roles start under one id. Either may go on with it, but for a
   * controller, which has nothing to lose by another id and would overwrite the other's record. A
   * founder's id is a log node's before its first start, since its topics cannot begin without it.
   */
  private static void refuseIdOfAnotherRole(
      NodeInfo self, List<NodeInfo> namesakes, boolean founder) {
    boolean mayKeep =
        self.role() != Role.CONTROLLER
            && namesakes.stream().anyMatch(node -> node.role() == self.role());
    if (founder && self.role() == Role.LOG) {
      return;
    } else if (founder && !mayKeep) {
      throw new StartupException(
          "the id belongs to a founding log node. Choose another --id, and an empty --dir");
    }
    for (NodeInfo node : namesakes) {
      if (node.role() != self.role() && !mayKeep) {
        throw new StartupException(
            "the id belongs to %s, which last started at %s. Choose another --id, and an empty --dir"
                .formatted(name(node), node.address()));
      }
    }
  }

  /**
   * For a copy of a log node's directory. Two voters that are cut off and still run would go on
   * acknowledging writes beside their copies, and nobody on either side could tell.
   */
  static void refuseIfOriginalIsSilent(String id, ObjectStore store) throws IOException {
    for (Incarnation last : NodeDirectory.namesakes(store, id)) {
      if (Greeting.isSilent(last.node().address())) {
        throw new StartupException(
            ("--dir is a copy, and %s last ran at %s, which does not answer. If it is only cut off,"
                    + " both could acknowledge writes, and some would be lost. Stop it for certain,"
                    + " and then start this one with --original-is-stopped")
                .formatted(name(last.node()), last.node().address()));
      }
    }
  }

  /** Whether an address is this process's own socket, where no other can be running. */
  private static boolean leadsTo(InetSocketAddress bound, Address address) throws IOException {
    InetSocketAddress dialled = new InetSocketAddress(address.host(), address.port());
    return dialled.equals(bound)
        || (bound.getAddress().isAnyLocalAddress()
            && dialled.getPort() == bound.getPort()
            && !dialled.isUnresolved()
            && NetworkInterface.getByInetAddress(dialled.getAddress()) != null);
  }

  /** Records which formats this process reads, and refuses a cluster that may hold others. */
  static FormatLevel joinFormatLevel(Incarnation self, ObjectStore store, NettyLoop loop)
      throws IOException {
    Levels own = Levels.OF_THIS_RELEASE;
    try {
      FormatLevel level =
          new FormatLevel(new LevelStore(store).join(self.node().id(), self.number(), own));
      loop.post(() -> level.follow(loop, store, own));
      return level;
    } catch (LevelException misfit) {
      throw new StartupException(String.valueOf(misfit.getMessage()), misfit);
    }
  }

  /** Ends the process at once. It has nothing to hand over, since its peers no longer hear it. */
  static void yieldTo(Incarnation successor) {
    System.err.printf(
        "skerry: %s was started again at %s while this process did not answer, so this one ends%n",
        name(successor.node()), successor.node().address());
    Runtime.getRuntime().halt(1);
  }

  private static String name(NodeInfo node) {
    return node.role().label() + " node " + node.id();
  }
}
