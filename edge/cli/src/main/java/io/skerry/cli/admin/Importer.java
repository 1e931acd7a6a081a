package io.skerry.cli.admin;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Sends an export's lines to a gateway, over several lanes. Any thread may add some. */
final class Importer {
  private static final int LANES = 4;
  private static final Pattern EXPORTED = Pattern.compile("^(?:exported_)++");
  private static final int SERIES_MEMORY_BYTES = 16 << 20;

  private final ImportLane.Totals totals = new ImportLane.Totals();
  private final List<ImportLane> lanes;

  /** The labels that the gateway may add, for the URL or for a token that is confined to a db. */
  private final Set<String> added = new HashSet<>(Set.of("db"));

  /**
   * Fails at once on a wrong address, token or option, which later requests would retry.
   *
   * @param extraLabels those in the URL, each as NAME=VALUE
   */
  Importer(ClusterClient client, String url, List<String> extraLabels) throws IOException {
    extraLabels.forEach(label -> added.add(unexported(label.split("=", 2)[0])));
    ClusterClient.check(url, client.upload(url, new byte[0]));
    lanes = Stream.generate(() -> new ImportLane(client, url, totals)).limit(LANES).toList();
  }

  /** Returns the number of lines, which may not all be sent yet. */
  synchronized long add(String source, InputStream in) throws IOException {
    long count = 0;
    try (var reader = new SeriesReader(source, in, SERIES_MEMORY_BYTES)) {
      for (SeriesReader.Series series; (series = reader.next()) != null; count++) {
        laneOf(series.labels()).add(series);
      }
    }
    return count;
  }

  /** Lanes overtake each other, so all lines that could be stored as one series must share one. */
  private ImportLane laneOf(JsonNode labels) {
    int hash = 0;
    for (Map.Entry<String, JsonNode> label : labels.properties()) {
      if (!label.getValue().asString("").isEmpty() && !added.contains(unexported(label.getKey()))) {
        hash += label.hashCode();
      }
    }
    return lanes.get(Math.floorMod(hash, LANES));
  }

  private static String unexported(String name) {
    return EXPORTED.matcher(name).replaceFirst("");
  }

  /** Waits until all that was added has been answered. */
  synchronized void finish() throws IOException {
    for (ImportLane lane : lanes) {
      lane.flush();
    }
    for (ImportLane lane : lanes) {
      lane.await();
    }
  }

  long stored() {
    return totals.stored().get();
  }

  long rejected() {
    return totals.rejected().get();
  }
}
