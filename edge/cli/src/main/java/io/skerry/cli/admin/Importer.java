package io.skerry.cli.admin;

import io.skerry.base.NameKeptApart;
import io.skerry.ingest.json.RepeatedTimes;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Sends an export's lines to a gateway, over several lanes. Any thread may add some. */
final class Importer {
  private static final int LANES = 4;
  private static final int SERIES_MEMORY_BYTES = 16 << 20;

  private final ImportLane.Totals totals = new ImportLane.Totals();
  private final ClusterClient client;
  private final boolean hasPrecision;
  private List<ImportLane> lanes = List.of();

  /** {@code hasPrecision} is whether the address gives the timestamps' unit. */
  Importer(ClusterClient client, String url, boolean hasPrecision) throws IOException {
    this.hasPrecision = hasPrecision;
    this.client = client;
    sendTo(url);
  }

  /**
   * Finishes, and sends further lines elsewhere. Fails at once on a wrong address, token or option,
   * which later requests would retry.
   */
  synchronized void sendTo(String url) throws IOException {
    finish();
    ClusterClient.check(url, client.upload(url, new byte[0]));
    lanes = Stream.generate(() -> new ImportLane(client, url, totals)).limit(LANES).toList();
  }

  /** Returns the number of lines, which may not all be sent yet. */
  long add(String source, InputStream in) throws IOException {
    return add(source, in, SeriesReader.Announcements.REFUSED, _ -> {});
  }

  /** The check sees each line before it is sent, and may throw. */
  synchronized long add(
      String source,
      InputStream in,
      SeriesReader.Announcements announcements,
      Consumer<SeriesReader.Series> check)
      throws IOException {
    long count = 0;
    try (var reader = new SeriesReader(source, in, SERIES_MEMORY_BYTES)) {
      if (!hasPrecision) {
        reader.presumeMilliseconds();
      }
      for (SeriesReader.Series series; (series = reader.next(announcements)) != null; count++) {
        check.accept(series);
        String time = series.twiceValued();
        if (time != null) {
          System.err.println(
              series.where() + ": " + RepeatedTimes.refusal("the timestamp " + time));
          totals.rejected().addAndGet(series.values().count());
        } else {
          laneOf(series.labels()).add(series);
        }
      }
    }
    return count;
  }

  /**
   * Lanes overtake each other, so all lines that could replace each other's points must share one.
   * The gateway may add, rename or take off any label but the metric's name. Two spellings of a
   * name share one too, since the first to arrive gets it.
   */
  private ImportLane laneOf(JsonNode labels) {
    String name = NameKeptApart.asSent(labels.path("__name__").asString(""));
    return lanes.get(Math.floorMod(name.hashCode(), LANES));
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

  /** The points that were stored, and those that were not. */
  record Counts(long stored, long rejected) {}

  Counts counts() {
    return new Counts(stored(), rejected());
  }

  /** Whether a request of a restore was dropped, since a delete had come before it. */
  boolean wasOvertaken() {
    return totals.overtaken().get();
  }

  /** Forgets the answers since, for one who will send those lines again. */
  void goBackTo(Counts earlier) {
    totals.stored().set(earlier.stored);
    totals.rejected().set(earlier.rejected);
    totals.overtaken().set(false);
  }

  long stored() {
    return totals.stored().get();
  }

  long rejected() {
    return totals.rejected().get();
  }
}
