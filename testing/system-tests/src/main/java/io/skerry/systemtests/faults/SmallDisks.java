package io.skerry.systemtests.faults;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A small tmpfs for each log node. They are mounted in the namespace of a process that does nothing
 * else, so they need no root, are seen by no one else, and outlive a node that is killed.
 */
public final class SmallDisks implements AutoCloseable {
  static final long SIZE_BYTES = 32 << 20;

  private static final List<String> UNSHARE = List.of("unshare", "--mount", "--map-root-user");
  private static final String MOUNT = "mount -t tmpfs -o size=" + SIZE_BYTES + " log ";

  private final Path root;
  private final Programs.Running holder;

  /** Returns whether this user may mount a file system in a namespace, and enter it. */
  public static boolean areAllowed() throws InterruptedException {
    try {
      Programs.run(
          shell(MOUNT + "/tmp && nsenter --target $$ --mount true").toArray(String[]::new));
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  /** Moves the directories of a stopped cluster's log nodes onto new disks. */
  SmallDisks(LocalCluster cluster) throws IOException, InterruptedException {
    root = Files.createDirectory(cluster.dataDir().resolveSibling("disks"));
    Path log = root.resolve("holder.log");
    holder = Programs.start(log, shell("echo ready && exec cat"));
    Await.until("the disks' namespace exists", () -> Files.readString(log).contains("ready"));
    List<String> enter =
        List.of(
            "nsenter",
            "--target=" + holder.process().pid(),
            "--user",
            "--mount",
            "--preserve-credentials");
    for (NodeProcess node : cluster.nodes("log")) {
      Path disk = Files.createDirectory(root.resolve(node.id()));
      List<String> command = new ArrayList<>(enter);
      command.addAll(List.of("sh", "-c", MOUNT + "\"$0\" && cp -r \"$1\" \"$0/data\""));
      command.addAll(List.of(disk.toString(), node.dir().toString()));
      Programs.run(command.toArray(String[]::new));
      node.useDirectory(disk.resolve("data"));
      node.launchThrough(enter);
    }
  }

  private static List<String> shell(String script) {
    List<String> command = new ArrayList<>(UNSHARE);
    command.addAll(List.of("sh", "-c", script));
    return command;
  }

  long freeBytes(NodeProcess node) {
    return disk(node).toFile().getUsableSpace();
  }

  /** Returns how much {@link #fill} has taken. */
  long filledBytes(NodeProcess node) {
    return filler(node).toFile().length();
  }

  /** Takes room as another program would. Losing a race for the last bytes is no error. */
  void fill(NodeProcess node, long bytes) {
    try {
      Files.write(filler(node), new byte[Math.toIntExact(Math.max(0, bytes))], CREATE, APPEND);
    } catch (IOException noSpaceLeft) {
      // Callers judge by what is free.
    }
  }

  /** Gives back what {@link #fill} took. */
  void free(NodeProcess node) throws IOException {
    Files.deleteIfExists(filler(node));
  }

  private Path filler(NodeProcess node) {
    return disk(node).resolve("filler");
  }

  private Path disk(NodeProcess node) {
    return Path.of("/proc/" + holder.process().pid() + "/root" + root.resolve(node.id()));
  }

  @Override
  public void close() {
    holder.close();
  }
}
