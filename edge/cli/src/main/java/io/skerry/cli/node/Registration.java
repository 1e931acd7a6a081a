package io.skerry.cli.node;

import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.FormatLevel;
import io.skerry.base.format.LevelException;
import io.skerry.base.format.LevelStore;
import io.skerry.base.format.Levels;
import io.skerry.runtime.NettyLoop;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.net.Greeting;
import io.skerry.runtime.security.Tls;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How a process comes by its node's id, and how it gives the id up. */
final class Registration {
  private Registration() {}

  /**
   * Takes the node's next incarnation, which fences the last. A process that still answers keeps
   * the id, so that starting a second one by mistake disturbs nothing.
   */
  static Incarnation take(NodeInfo self, ObjectStore store, NettyLoop loop, @Nullable Tls tls)
      throws IOException {
    Optional<Incarnation> running =
        NodeDirectory.newest(store, self)
            .filter(last -> !last.node().address().equals(self.address()))
            .filter(last -> Greeting.answers(last, loop, tls));
    if (running.isPresent()) {
      throw StartupException.passing(
          ("%s is already running at %s. Stop it first, or choose another --id. To run a copy of a"
                  + " running cluster, make it with skerry restore")
              .formatted(name(self), running.get().node().address()));
    }
    return NodeDirectory.register(store, self, new SecureRandom().nextLong(1, Long.MAX_VALUE))
        .orElseThrow(
            () -> StartupException.passing(name(self) + " is being started twice at once"));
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
