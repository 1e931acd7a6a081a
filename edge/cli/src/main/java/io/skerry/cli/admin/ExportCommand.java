package io.skerry.cli.admin;

import io.skerry.api.read.ReadApi;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.store.WholeFile;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;

/** {@code skerry export}. */
@Command(
    name = "export",
    description = "Export raw points, or a query's result, as JSON lines, CSV or Parquet.")
public final class ExportCommand extends AdminCommand {
  private static final int BUFFER_BYTES = 256 << 10;

  @Parameters(
      paramLabel = "SELECTOR",
      description = "The series, such as 'meter_kwh{site=\"s1\"}'.")
  List<String> selectors = List.of();

  @Mixin PointOptions points = new PointOptions();

  @Mixin RollupOptions rollups = new RollupOptions();

  @Option(
      names = "--query",
      paramLabel = "EXPR",
      description = "Export this PromQL query's result. It needs --start, --end and --step.")
  String expression = "";

  @Option(
      names = "--step",
      paramLabel = "PERIOD",
      description = "The query's step, such as 15m, 1d or 1mo.")
  String step = "";

  @Option(
      names = "--timezone",
      paramLabel = "ZONE",
      description =
          "Whose days and months the steps follow, such as Europe/Berlin. With it, --start and"
              + " --end may be plain dates.")
  String timezone = "";

  @Option(
      names = "--lookback",
      paramLabel = "TIME",
      description =
          "How far back the query looks for a series' latest point (default: the cluster's"
              + " lookback).")
  String lookback = "";

  @Option(
      names = "--max-revision",
      paramLabel = "N",
      description = "Export as if higher revisions had not been written. Plain writes are 0.")
  @Nullable Integer maxRevision;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "json, csv or parquet (default: by the file's ending, or else json).")
  @Nullable String format;

  @Option(
      names = "--precision",
      paramLabel = "UNIT",
      description = "The timestamps' unit: ms or ns (default: ms).")
  String precision = "ms";

  @Option(names = "--label-columns", description = "Give each label a column, in CSV or Parquet.")
  boolean labelColumns;

  @Option(
      names = "--time-format",
      paramLabel = "FORMAT",
      description = "How CSV shows times: unix, or rfc3339 in --timezone (default: unix).")
  String timeFormat = "";

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "Give up after this long (default: never).")
  String timeout = "";

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Appears only once it is complete (default: standard output).")
  @Nullable Path output;

  private final AtomicLong bytes = new AtomicLong();

  @Override
  PrintStream resultStream() {
    return output == null || isDescriptor(output) ? System.err : System.out;
  }

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    boolean selects = !selectors.isEmpty() || !points.matches.isEmpty();
    if (!expression.isEmpty()) {
      if (selects || points.start.isEmpty() || points.end.isEmpty() || step.isEmpty()) {
        throw new StartupException("--query needs --start, --end and --step, and no selector");
      }
    } else if (!step.isEmpty() || !lookback.isEmpty()) {
      throw new StartupException("--step and --lookback need --query");
    } else if (!selects) {
      throw new StartupException("give a selector; '{__name__!=\"\"}' exports everything");
    }
    List<String> query = new ArrayList<>();
    Stream.concat(selectors.stream(), points.matches.stream())
        .forEach(selector -> query.add(parameter("match[]", selector)));
    query.addAll(
        List.of(
            parameter("start", points.start),
            parameter("end", points.end),
            parameter("query", expression),
            parameter("step", step),
            parameter("timezone", timezone),
            parameter("lookback_delta", lookback),
            parameter("rollups", rollups.parameter()),
            parameter("max_revision", Objects.toString(maxRevision, "")),
            parameter("label_columns", labelColumns ? "true" : ""),
            parameter("time_format", timeFormat),
            parameter("timeout", timeout),
            parameter("format", format()),
            parameter("precision", precision),
            parameter("exact", Boolean.toString(format().equals("json")))));
    try (InputStream in =
        client.export(
            gateway(), String.join("&", query), ReadApi.timeLimit(timeout), ExportCommand::warn)) {
      withProgress(() -> save(in), () -> "exported %,d bytes".formatted(bytes.get()));
    }
    return new Result(
        JsonNodeFactory.instance.objectNode().put("bytes", bytes.get()),
        "exported %,d bytes".formatted(bytes.get()));
  }

  private static void warn(String text) {
    System.err.println(text);
  }

  private String format() {
    String name = String.valueOf(output).toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "");
    return format != null
        ? format
        : name.endsWith(".csv") ? "csv" : name.endsWith(".parquet") ? "parquet" : "json";
  }

  private long save(InputStream in) throws IOException {
    if (output == null || output.toString().matches("/dev/stdout|/(dev|proc/self)/fd/1")) {
      // System.out would hide a full disk.
      return copy(in, new FileOutputStream(FileDescriptor.out));
    }
    // A rename would replace a device or a pipe instead of writing to it. A descriptor is a link,
    // to a file that the shell has already emptied if that was wanted.
    boolean exists = Files.exists(output);
    if (exists && (!Files.isRegularFile(output) || isDescriptor(output))) {
      return copy(in, Files.newOutputStream(output, StandardOpenOption.APPEND));
    }
    WholeFile.write(exists ? output.toRealPath() : linkedTo(output), out -> copy(in, out));
    return bytes.get();
  }

  private static boolean isDescriptor(Path file) {
    return file.toString().matches("/dev/std\\w+|/(dev|proc/\\w+)/fd/\\d+");
  }

  /** Where a file that is not there will be, if its name is a link. */
  private static Path linkedTo(Path file) throws IOException {
    return Files.isSymbolicLink(file) ? file.resolveSibling(Files.readSymbolicLink(file)) : file;
  }

  /** Closes the target. */
  private long copy(InputStream in, OutputStream target) throws IOException {
    try (OutputStream out =
        String.valueOf(output).endsWith(".gz")
            ? new GZIPOutputStream(target, BUFFER_BYTES)
            : target) {
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int read; (read = in.readNBytes(buffer, 0, buffer.length)) > 0; bytes.addAndGet(read)) {
        out.write(buffer, 0, read);
      }
      return bytes.get();
    } catch (IOException broken) {
      throw new IOException(
          "the export broke off after %,d bytes: %s".formatted(bytes.get(), broken.getMessage()),
          broken);
    }
  }

  private static String parameter(String name, String value) {
    return ClusterClient.escape(name) + "=" + ClusterClient.escape(value);
  }
}
