package io.skerry.cli.admin;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Sends an export's lines to a gateway, over several lanes. Any thread may add some. */
final class Importer {
  private static final int LANES = 4;
  private static final int SERIES_MEMORY_BYTES = 16 << 20;

  private final ImportLane.Totals totals =
      new ImportLane.Totals(new AtomicLong(), new AtomicLong());
  private final List<ImportLane> lanes;

  /** Fails at once on a wrong address, token or option, which later requests would retry. */
  Importer(ClusterClient client, String url) throws IOException {
    ClusterClient.check(url, client.upload(url, new byte[0]));
    lanes = Stream.generate(() -> new ImportLane(client, url, totals)).limit(LANES).toList();
  }

  /** Returns the number of lines, which may not all be sent yet. */
  synchronized long add(String source, InputStream in) throws IOException {
    long count = 0;
    try (var reader = new SeriesReader(source, in, SERIES_MEMORY_BYTES)) {
      for (SeriesReader.Series series; (series = reader.next()) != null; count++) {
        lanes.get(Math.floorMod(series.labels().hashCode(), LANES)).add(series);
      }
    }
    return count;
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
