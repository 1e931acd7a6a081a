package io.skerry.bench.store;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Counts the files that storage nodes write, to show how much of that work a run has paid for. */
public final class FileMeter {
  private static final Pattern COUNTER =
      Pattern.compile("(?m)^skerry_files_written_total\\{by=\"(\\w+)\"} (\\S+)$");

  private final List<Node> nodes = new ArrayList<>();

  private record Node(NodeMetrics metrics, Map<String, Long> lastCounts) {}

  public void watch(URI storageNode, @Nullable String token) {
    nodes.add(new Node(new NodeMetrics(storageNode, token), new TreeMap<>()));
  }

  /** The files since the last call, by flush and by compaction. A silent node adds none. */
  public Map<String, Long> takeCounts() {
    Map<String, Long> totals = new TreeMap<>();
    for (Node node : nodes) {
      for (Matcher line = COUNTER.matcher(node.metrics.text()); line.find(); ) {
        long count = (long) Double.parseDouble(line.group(2));
        long added = count - node.lastCounts.getOrDefault(line.group(1), 0L);
        node.lastCounts.put(line.group(1), count);
        // A node that has restarted counts from zero.
        totals.merge(line.group(1), added < 0 ? count : added, Long::sum);
      }
    }
    return totals;
  }
}
