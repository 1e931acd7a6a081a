package io.skerry.cli.admin;

import io.skerry.api.read.PointSelection;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.control.admin.AdminRequest.HoldRollups.Step;
import io.skerry.ingest.body.Gzip;
import io.skerry.runtime.StartupException;
import io.skerry.series.Selection;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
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

  /** Open while the lines of an export with rollups are sent. */
  private @Nullable RolledUpTarget rolledUp;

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
    String plainUrl = target.toString();
    Importer importer = new Importer(client, plainUrl, !precision.isEmpty());
    long series;
    try {
      series =
          withProgress(
              () -> sendAll(client, importer, plainUrl),
              () -> "imported %,d points".formatted(importer.stored()));
    } catch (NoSuchFileException missing) {
      throw missing;
    } catch (IOException failure) {
      String advice = rolledUp == null ? "and is safe to repeat" : RolledUpTarget.AFTER_A_STOP;
      throw new IOException(
          failure.getMessage() + ". The import stopped partway, " + advice, failure);
    } finally {
      closeRolledUpTimes();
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
  private long sendAll(ClusterClient client, Importer importer, String plainUrl)
      throws IOException {
    SeriesReader.Announcements announcements =
        (where, rollups) -> {
          if (rollups.isObject()) {
            openRolledUpTimes(client, importer, where, rollups);
          } else {
            importer.sendTo(plainUrl);
            closeRolledUpTimes();
          }
        };
    long count = 0;
    for (String file : files) {
      String source = file.equals("-") ? "standard input" : file;
      try (InputStream in = open(file)) {
        count += importer.add(source, in, announcements, this::checkIsAnnounced);
      }
      checkExportHasEnded(importer, source);
    }
    importer.finish();
    return count;
  }

  /** Nothing has shown that other series are empty at rolled-up times. */
  private void checkIsAnnounced(SeriesReader.Series series) {
    if (rolledUp != null && !rolledUp.selects(name -> series.labels().path(name).asString(""))) {
      throw new StartupException(
          "%s: the export's first line does not select this series, so the import stopped partway, %s"
              .formatted(series.where(), RolledUpTarget.AFTER_A_STOP));
    }
  }

  private void checkExportHasEnded(Importer importer, String where) throws IOException {
    if (rolledUp != null) {
      importer.finish();
      throw new IOException(where + ": an export of rollups lacks its last line");
    }
  }

  /** For the lines that follow an export's first, which says what that export selected. */
  private void openRolledUpTimes(
      ClusterClient client, Importer importer, String where, JsonNode export) throws IOException {
    checkExportHasEnded(importer, where);
    importer.finish();
    if (!extraLabels.isEmpty() || revision != null) {
      throw refusal(where, "they cannot go with --extra-label or --revision");
    }
    List<String> matches = export.path("match").valueStream().map(m -> m.asString("")).toList();
    GatewayStore store;
    try {
      store = GatewayStore.connect(client, gateway() + "/admin");
    } catch (ClusterClient.Refused refused) {
      throw refusal(where, "they need an admin token: " + refused.getMessage());
    }
    ClusterSettings settings = SettingsStore.load(store);
    List<Selection> asked =
        PointRestore.onReplicas(selectionsOf(where, matches, export), settings, settings);
    var target = new RolledUpTarget(client, gateway(), store, matches, asked);
    rolledUp = target;
    if (!target.isNeeded()) {
      throw refusal(
          where,
          "this cluster has none at their times. Give it the other cluster's rules with 'skerry"
              + " retention PERIOD --rollup …', or export again with --rollups last");
    }
    Optional<String> objection = target.open(settings, Step.BEGIN_IMPORT);
    if (objection.isPresent()) {
      throw refusal(where, objection.get());
    }
    importer.sendTo(target.url(precision.isEmpty() ? "ms" : precision));
  }

  private static List<Selection> selectionsOf(String where, List<String> matches, JsonNode export) {
    if (matches.isEmpty()) {
      throw refusal(where, "it does not say what it selected");
    }
    try {
      return PointSelection.of(
          matches, export.path("start").asString(""), export.path("end").asString(""));
    } catch (IllegalArgumentException unreadable) {
      throw refusal(where, String.valueOf(unreadable.getMessage()));
    }
  }

  private static StartupException refusal(String where, String cause) {
    return new StartupException(
        "nothing was imported from %s on: the export has rollups, and %s".formatted(where, cause));
  }

  private void closeRolledUpTimes() {
    if (rolledUp != null) {
      rolledUp.close();
      rolledUp = null;
    }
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
