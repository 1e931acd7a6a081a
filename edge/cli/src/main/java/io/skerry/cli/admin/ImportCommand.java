package io.skerry.cli.admin;

import io.skerry.ingest.body.Gzip;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;

/** {@code skerry import}. */
@Command(
    name = "import",
    description = "Import the JSON lines that Skerry or VictoriaMetrics exported.")
public final class ImportCommand extends AdminCommand {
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

  @Option(
      names = "--revision",
      paramLabel = "N",
      description = "Store the points as this revision, from 1 to 255. The highest shows.")
  @Nullable String revision;

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    StringBuilder target =
        new StringBuilder(
            gateway() + "/api/v1/import?precision=" + ClusterClient.escape(precision));
    extraLabels.forEach(
        label -> target.append("&extra_label=").append(ClusterClient.escape(label)));
    if (revision != null) {
      target.append("&revision=").append(ClusterClient.escape(revision));
    }
    Importer importer = new Importer(client, target.toString());
    long series;
    try {
      series =
          withProgress(
              () -> sendAll(importer), () -> "imported %,d points".formatted(importer.stored()));
    } catch (NoSuchFileException missing) {
      throw missing;
    } catch (IOException failure) {
      throw new IOException(
          failure.getMessage() + ". The import stopped partway, and is safe to repeat", failure);
    }
    long stored = importer.stored();
    if (importer.rejected() > 0) {
      throw new IOException(
          "imported %,d points, and left out %,d".formatted(stored, importer.rejected()));
    }
    return new Result(
        JsonNodeFactory.instance.objectNode().put("series", series).put("points", stored),
        "imported %,d points of %,d series".formatted(stored, series));
  }

  /** Returns the number of series. */
  private long sendAll(Importer importer) throws IOException {
    long count = 0;
    for (String file : files) {
      try (InputStream in = open(file)) {
        count += importer.add(file.equals("-") ? "standard input" : file, in);
      }
    }
    importer.finish();
    return count;
  }

  private static InputStream open(String file) throws IOException {
    InputStream in = file.equals("-") ? System.in : Files.newInputStream(Path.of(file));
    try {
      return file.endsWith(".gz") ? Gzip.open(in) : in;
    } catch (IOException notGzip) {
      in.close();
      throw new IOException(file + " is not a gzip file", notGzip);
    }
  }
}
