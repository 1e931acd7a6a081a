package io.skerry.systemtests;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import io.skerry.systemtests.harness.Scale;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Starts a node that the cluster has never seen, as an operator would. */
final class AddedNode {
  private AddedNode() {}

  static Programs.Running start(LocalCluster cluster, String role, String id) throws IOException {
    Path dir = cluster.dataDir();
    return Programs.start(
        dir.resolve(id + ".log"),
        command(
            role, id, dir.resolve("store"), dir.resolve(id), "127.0.0.1:" + Programs.freePort()));
  }

  static List<String> command(String role, String id, Path store, Path dir, String listen) {
    return List.of(
        Programs.skerry(),
        role,
        "--id=" + id,
        "--store=" + store,
        "--dir=" + dir,
        "--listen=" + listen,
        "--peer-listen=127.0.0.1:" + Programs.freePort(),
        "--small=" + Scale.pick(true, false));
  }
}
