package io.skerry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchiveLinksTest {
  private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();

  @Test
  void theReleaseArchiveTakesAllThatTheManualLinksTo() throws IOException {
    List<String> includes = find("<include>(.*)</include>", Path.of("src/assembly/release.xml"));
    PathMatcher shipped =
        FileSystems.getDefault().getPathMatcher("glob:{" + String.join(",", includes) + "}");
    List<Path> targets = new ArrayList<>();
    try (Stream<Path> top = Files.list(ROOT);
        Stream<Path> docs = Files.list(ROOT.resolve("docs"))) {
      for (Path page :
          Stream.concat(top, docs).filter(f -> f.toString().endsWith(".md")).toList()) {
        for (String link : find("]\\(([\\w./@-]+)[#)]", page)) {
          Path target = page.resolveSibling(link).normalize();
          assertThat(target).as("a link of %s", page).exists();
          targets.add(ROOT.relativize(Files.isDirectory(target) ? target.resolve("any") : target));
        }
      }
    }
    assertThat(targets).isNotEmpty().filteredOn(target -> !shipped.matches(target)).isEmpty();
  }

  private static List<String> find(String pattern, Path file) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(file))
        .results()
        .map(found -> found.group(1))
        .toList();
  }
}
