package io.skerry.cli.local;

import io.skerry.cli.node.Hangup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code skerry up}. It reports a node that exits, and restarts nothing. */
@Command(
    name = "up",
    description = "Run a cluster on this machine, one process a node, until interrupted.")
public final class UpCommand implements Callable<Integer> {
  @Mixin UpOptions options = new UpOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (LocalCluster cluster = new LocalCluster(options)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopOnSignal(cluster)));
      var started = new CompletableFuture<LocalCluster>();
      if (options.common.security.hasFilesToReload()) {
        Hangup.handle(() -> passOnHangup(started.join()));
      }
      cluster.start();
      started.complete(cluster);
      for (LocalNode node : cluster.nodes()) {
        var _ = node.process().onExit().thenRun(() -> reportExit(cluster, node));
      }

      System.out.println("ready " + cluster.url());
      Thread.currentThread().join();
    }
    return 0;
  }

  /** Java can send a process no signal but those that end it. */
  private static void passOnHangup(LocalCluster cluster) {
    String pids =
        cluster.nodes().stream()
            .map(LocalNode::process)
            .filter(Process::isAlive)
            .map(process -> Long.toString(process.pid()))
            .collect(Collectors.joining(" "));
    try {
      new ProcessBuilder("sh", "-c", "kill -HUP " + pids).start();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    System.err.println("asked the nodes to reload; their logs say whether they did");
  }

  private static void reportExit(LocalCluster cluster, LocalNode node) {
    if (!cluster.closed()) {
      System.err.println(node.describeExit());
    }
  }

  /** A signal is the normal way to end this command, so it exits with 0. */
  private static void stopOnSignal(LocalCluster cluster) {
    if (cluster.closed()) {
      return;
    }
    try {
      cluster.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    Runtime.getRuntime().halt(0);
  }
}
