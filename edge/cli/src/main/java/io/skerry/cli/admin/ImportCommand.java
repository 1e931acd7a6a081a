package io.skerry.cli.admin;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;

/** {@code skerry import}. */
@Command(
    name = "import",
    description = "Import the JSON lines that Skerry or VictoriaMetrics exported.")
public final class ImportCommand extends AdminCommand {
  private static final int LANES = 4;
  private static final int SERIES_MEMORY_BYTES = 16 << 20;
  private static final int GZIP_BUFFER_BYTES = 64 << 10;

  @Parameters(
      paramLabel = "FILE",
      description = "Files of any size, which may end in .gz (default: standard input).")
  List<String> files = List.of("-");

  @Option(
      names = "--precision",
      paramLabel = "UNIT",
      description = "The timestamps' unit: s, ms, us or ns (default: ms).")
  String precision = "";

  @Option(
      names = "--extra-label",
      paramLabel = "NAME=VALUE",
      description = "A label for every series. May be repeated.")
  List<String> extraLabels = List.of();

  private final ImportLane.Totals totals =
      new ImportLane.Totals(new AtomicLong(), new AtomicLong());

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    StringBuilder target =
        new StringBuilder(
            gateway() + "/api/v1/import?precision=" + ClusterClient.escape(precision));
    extraLabels.forEach(
        label -> target.append("&extra_label=").append(ClusterClient.escape(label)));
    String url = target.toString();
    // An empty request finds a wrong address, token or option before anything is retried.
    ClusterClient.check(url, client.upload(url, new byte[0]));
    List<ImportLane> lanes =
        Stream.generate(() -> new ImportLane(client, url, totals)).limit(LANES).toList();
    long series;
    try {
      series =
          withProgress(
              () -> sendAll(lanes), () -> "imported %,d points".formatted(totals.stored().get()));
    } catch (NoSuchFileException missing) {
      throw missing;
    } catch (IOException failure) {
      throw new IOException(
          failure.getMessage() + ". The import stopped partway, and is safe to repeat", failure);
    }
    long stored = totals.stored().get();
    if (totals.rejected().get() > 0) {
      throw new IOException(
          "imported %,d points, and left out %,d".formatted(stored, totals.rejected().get()));
    }
    return new Result(
        JsonNodeFactory.instance.objectNode().put("series", series).put("points", stored),
        "imported %,d points of %,d series".formatted(stored, series));
  }

  /** Returns the number of series. */
  private long sendAll(List<ImportLane> lanes) throws IOException {
    long count = 0;
    for (String file : files) {
      try (InputStream in = open(file);
          var reader =
              new SeriesReader(
                  file.equals("-") ? "standard input" : file, in, SERIES_MEMORY_BYTES)) {
        for (SeriesReader.Series series; (series = reader.next()) != null; count++) {
          lanes.get(Math.floorMod(series.labels().hashCode(), LANES)).add(series);
        }
      }
    }
    for (ImportLane lane : lanes) {
      lane.flush();
    }
    for (ImportLane lane : lanes) {
      lane.await();
    }
    return count;
  }

  private static InputStream open(String file) throws IOException {
    InputStream in = file.equals("-") ? System.in : Files.newInputStream(Path.of(file));
    try {
      return file.endsWith(".gz") ? new GZIPInputStream(in, GZIP_BUFFER_BYTES) : in;
    } catch (IOException notGzip) {
      in.close();
      throw new IOException(file + " is not a gzip file", notGzip);
    }
  }
}
