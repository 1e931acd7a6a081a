package io.skerry.cli.admin;

import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Levels;
import io.skerry.base.format.Reviews;
import io.skerry.runtime.NettyLoop;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.net.Greeting;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Brings a stopped cluster of an earlier release to the oldest level that this one runs at. */
public final class StoppedUpgrade {
  private StoppedUpgrade() {}

  /** Returns what to tell the operator, or empty if the cluster was at that level or beyond. */
  public static Optional<String> run(ObjectStore store) throws IOException {
    LevelStore levels = new LevelStore(store);
    int level = levels.level();
    int target = Levels.OF_THIS_RELEASE.oldest();
    if (level >= target) {
      return Optional.empty();
    }
    refuseIfRunning(NodeDirectory.newest(store), level);
    levels.raiseStopped(target);
    return Optional.of(
        "Raised the cluster from format level %d to %d. Releases before 0.9.0 no longer open it."
                .formatted(level, target)
            + Reviews.describe(Reviews.since(levels.firstLevel())));
  }

  /** The raise would end such a node, which an operator who forgot to stop it does not want. */
  private static void refuseIfRunning(List<Incarnation> starts, int level) throws IOException {
    try (var loop = new NettyLoop(0, Throwable::printStackTrace);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Map<NodeInfo, Future<Boolean>> answers = new LinkedHashMap<>();
      for (Incarnation start : starts) {
        answers.put(start.node(), threads.submit(() -> Greeting.answers(start, loop)));
      }
      for (var answer : answers.entrySet()) {
        if (answer.getValue().get()) {
          throw StartupException.passing(
              "%s still runs at %s. Stop every node before you upgrade from format level %d"
                  .formatted(answer.getKey().id(), answer.getKey().address(), level));
        }
      }
    } catch (ExecutionException | InterruptedException failure) {
      throw new IOException("cannot find out whether the nodes are stopped", failure);
    }
  }
}
