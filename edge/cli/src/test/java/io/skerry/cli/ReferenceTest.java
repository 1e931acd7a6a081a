package io.skerry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The manual's lists of flags and metrics are those of the code. It can also write them. */
class ReferenceTest {
  private static final Path ROOT = Path.of("../..");

  /** A name, its help, and the name of any label. Some metrics appear only after a fault. */
  private static final Pattern METRIC =
      Pattern.compile("\"(skerry_\\w+)\"(?:,\\s*\"([^\"]*)\"(?:,\\s*\"(\\w+)\")?)?");

  @Test
  void flags() throws IOException {
    var page =
        new StringBuilder(
            """
            # Flags

            This is each command's `--help`, as `ReferenceTest` generates it. An option can also come from [the environment or a file](commands.md#settings).
            """);
    Main.newCommandLine().getSubcommands().values().forEach(command -> describe(command, page));
    compare("docs/flags.md", page);
  }

  private static void describe(CommandLine command, StringBuilder page) {
    page.append(
        "\n## %s\n\n```text\n%s```\n"
            .formatted(
                command.getCommandSpec().qualifiedName(),
                command.getUsageMessage(CommandLine.Help.Ansi.OFF)));
    command.getSubcommands().values().forEach(each -> describe(each, page));
  }

  @Test
  void metrics() throws IOException {
    Map<String, String> rows = new TreeMap<>();
    for (String folder : List.of("core", "protocol", "engine", "nodes", "edge")) {
      try (Stream<Path> files = Files.walk(ROOT.resolve(folder))) {
        for (Path file :
            files.filter(path -> path.toString().matches(".*/src/main/.*\\.java")).toList()) {
          String source = Files.readString(file).replaceAll("\"\\s*\\+\\s*\"", "");
          for (var metric : METRIC.matcher(source).results().toList()) {
            assertThat(metric.group(2)).as("the help after %s", metric.group(1)).isNotNull();
            String label = metric.group(3) == null ? "" : "{" + metric.group(3) + "}";
            rows.put(
                metric.group(1),
                "| `%s%s` | %s |\n".formatted(metric.group(1), label, metric.group(2)));
          }
        }
      }
    }
    var page =
        new StringBuilder(
            """
            # Metrics

            Every node serves its own at `/metrics`. `ReferenceTest` generates this list, which shows a metric's first label where the code names it.
            The [runbook](runbook.md#alerts) has alerts and a dashboard. Each node also has `process_cpu_seconds_total` and `process_start_time_seconds`.

            | Metric | Meaning |
            | --- | --- |
            """);
    rows.values().forEach(page::append);
    compare("docs/metrics.md", page);
  }

  private static void compare(String name, CharSequence page) throws IOException {
    if (Boolean.getBoolean("skerry.generate")) {
      Files.writeString(ROOT.resolve(name), page);
    }
    assertThat(ROOT.resolve(name))
        .as("run this test with -Dskerry.generate=true")
        .hasContent(page.toString());
  }
}
