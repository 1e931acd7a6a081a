package io.skerry.systemtests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The logs of the programs that this JVM has started, and of their clusters' nodes. */
public final class Logs {
  private static final int LINES_PER_LOG = 15;
  private static final Predicate<String> COMPLAINT =
      Pattern.compile("WARN|ERROR|Exception|Error:|^skerry: | exited with ").asPredicate();
  private static final Set<Path> WATCHED = new ConcurrentSkipListSet<>();

  private Logs() {}

  static void watch(Path log) {
    WATCHED.add(log);
  }

  public static void forget() {
    WATCHED.clear();
  }

  /** Returns the last warnings, errors and exits in each log that still exists. */
  public static String complaints() throws IOException {
    StringBuilder text = new StringBuilder();
    for (Path log : WATCHED) {
      if (Files.exists(log)) {
        List<String> lines =
            new String(Files.readAllBytes(log), UTF_8).lines().filter(COMPLAINT).toList();
        if (!lines.isEmpty()) {
          text.append("%s has %d complaints%n".formatted(log, lines.size()));
        }
        lines.stream()
            .skip(Math.max(0, lines.size() - LINES_PER_LOG))
            .forEach(line -> text.append(line.indent(2)));
      }
    }
    return text.toString();
  }
}
