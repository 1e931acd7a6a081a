package io.skerry.cli.node;

import io.skerry.runtime.StartupException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The value of {@code --log-nodes}. */
public final class LogNodes {
  private LogNodes() {}

  /** Each node's zone, from items of the form {@code NAME[@ZONE]}. */
  public static Map<String, String> zones(List<String> nodes) {
    Map<String, String> zones = new TreeMap<>();
    for (String node : nodes) {
      String[] parts = node.strip().split("@", 2);
      NodeCommand.checkId(parts[0]);
      if (zones.put(parts[0], parts.length == 2 ? parts[1] : "") != null) {
        throw new StartupException("--log-nodes names " + parts[0] + " twice");
      }
    }
    return zones;
  }
}
