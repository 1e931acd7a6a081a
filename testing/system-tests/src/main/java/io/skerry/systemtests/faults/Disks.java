package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.OUTAGE;
import static io.skerry.systemtests.history.Expectation.RESUMES_IN_10_S;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives each node, and the object store, an ext4 image of its own, so that it can lose power. A
 * killed process leaves its unsynced writes in the page cache. Shutting its file system down
 * without a flush drops them, which makes this the only test of whether the right things are
 * synced.
 */
final class Disks {
  private static final String STORE = "store";

  /** The journal commits only when a sync asks it to, and so hides no missing one. */
  private static final String MOUNT_OPTIONS = "loop,discard,noinit_itable,commit=3600";

  private final LocalCluster cluster;
  private final Path root;
  private final List<String> mounted = new ArrayList<>();

  /** Moves the directories of a stopped cluster onto new disks. */
  Disks(LocalCluster cluster) throws IOException, InterruptedException {
    this.cluster = cluster;
    this.root = Files.createDirectory(cluster.dataDir().resolveSibling("disks"));
    for (NodeProcess node : cluster.nodes()) {
      node.useDirectory(moveToNewDisk(node.id(), node.dir()));
    }
    Path store = cluster.dataDir().resolve(STORE);
    Files.createSymbolicLink(store, moveToNewDisk(STORE, store));
  }

  List<Scenario> scenarios() {
    return List.of(
        new Scenario(
            "power-loss-log",
            RESUMES_IN_10_S,
            () -> cutPower(List.of(cluster.topicLeader(0)), false)),
        new Scenario("power-loss-all-log", OUTAGE, () -> cutPower(cluster.nodes("log"), false)),
        new Scenario("power-loss-everything", OUTAGE, this::cutPowerAfterFlush));
  }

  /** Once a flush is done the log may drop its entries, so the files had better be synced. */
  private void cutPowerAfterFlush() throws IOException, InterruptedException {
    cluster.client().open("POST", "/admin/flush").close();
    cutPower(cluster.nodes(), true);
  }

  private void cutPower(List<NodeProcess> nodes, boolean storeToo)
      throws IOException, InterruptedException {
    List<String> disks = new ArrayList<>(storeToo ? List.of(STORE) : List.of());
    nodes.forEach(NodeProcess::sendKill);
    for (NodeProcess node : nodes) {
      node.kill();
      Reboots.loseMarker(node);
      disks.add(node.id());
    }
    for (String disk : disks) {
      dropUnsyncedWrites(disk);
    }
    for (String disk : disks) {
      unmount(disk);
      mount(disk);
    }
    for (NodeProcess node : nodes) {
      node.start();
    }
  }

  private void dropUnsyncedWrites(String disk) throws IOException, InterruptedException {
    String mountPoint = root.resolve(disk).toString();
    // On a path that is not one of these images, this would shut down the machine's own disk.
    if (!Programs.run("findmnt", "-no", "SOURCE", "--mountpoint", mountPoint)
        .startsWith("/dev/loop")) {
      throw new IOException(mountPoint + " is not a mounted image");
    }
    Programs.run("xfs_io", "-x", "-c", "shutdown", mountPoint);
  }

  private Path moveToNewDisk(String disk, Path directory) throws IOException, InterruptedException {
    Programs.run("mkfs.ext4", "-q", "-E", "lazy_journal_init=1", image(disk), "8G");
    Path target = Files.createDirectory(root.resolve(disk)).resolve("data");
    mount(disk);
    Programs.run("mv", directory.toString(), target.toString());
    Programs.run("sync", "--file-system", target.toString());
    return target;
  }

  private void mount(String disk) throws IOException, InterruptedException {
    Programs.run("mount", "-o", MOUNT_OPTIONS, image(disk), root.resolve(disk).toString());
    mounted.add(disk);
  }

  private void unmount(String disk) throws IOException, InterruptedException {
    Programs.run("umount", root.resolve(disk).toString());
    mounted.remove(disk);
  }

  /** Unmounts every disk. The cluster must have stopped. */
  void release() throws IOException, InterruptedException {
    for (String disk : List.copyOf(mounted)) {
      unmount(disk);
    }
  }

  private String image(String disk) {
    return root.resolve(disk + ".img").toString();
  }
}
