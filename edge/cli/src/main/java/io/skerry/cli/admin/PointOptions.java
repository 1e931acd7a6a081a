package io.skerry.cli.admin;

import java.util.List;
import picocli.CommandLine.Option;

/** The options that choose which points a command copies. An empty bound is none. */
final class PointOptions {
  @Option(names = "--match", paramLabel = "SELECTOR", description = "The series. May be repeated.")
  List<String> matches = List.of();

  @Option(
      names = "--start",
      paramLabel = "TIME",
      description = "The first time of those series: Unix seconds or RFC 3339.")
  String start = "";

  @Option(names = "--end", paramLabel = "TIME", description = "The last time, likewise.")
  String end = "";
}
