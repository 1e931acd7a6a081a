package io.skerry.systemtests.faults;

import io.skerry.systemtests.harness.NodeProcess;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** What a restart of its machine takes from a node that has ended. */
public final class Reboots {
  private Reboots() {}

  /** Without its marker, a log node cannot prove that its disk is not old. */
  public static void loseMarker(NodeProcess node) throws IOException {
    if (node.role().equals("log")) {
      String data = node.dir().resolve("data").toAbsolutePath().toString();
      UUID name = UUID.nameUUIDFromBytes(data.getBytes(StandardCharsets.UTF_8));
      Files.delete(Path.of("/dev/shm/skerry-marker-1-" + name));
    }
  }
}
