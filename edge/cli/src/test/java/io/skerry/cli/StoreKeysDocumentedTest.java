package io.skerry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A bucket policy is written from docs/formats.md, so every key in the code must be there. It reads
 * the sources, since some keys are used only after a fault, and no run would show them all.
 */
class StoreKeysDocumentedTest {
  private static final Path ROOT = Path.of("../..");

  /** The start of a text such as "log/members/" or "cluster/spec". */
  private static final Pattern KEY = Pattern.compile("\"([a-z][a-z-]*/[a-z/-]*)");

  /**
   * Media types, Java packages, the names of settings, a folder that is named within another, and
   * the names of local files.
   */
  private static final Pattern NO_KEY =
      Pattern.compile("(application|text|java|jdk|sun|picocli|limit|catalogs|local)/.*");

  @Test
  void everyKeyInTheCodeIsInTheTableAndItsFolderInThePolicy() throws IOException {
    String page = Files.readString(ROOT.resolve("docs/formats.md"));
    String policy =
        page.substring(page.indexOf("### Bucket policies"), page.indexOf("## Local disks"));
    assertThat(keysInTheCode())
        .contains("probes/", "control/", "log/members/")
        .allSatisfy(
            key -> {
              assertThat(page)
                  .withFailMessage("docs/formats.md has no row for %s", key)
                  .containsPattern("(?m)^\\| [^|]*`" + key);
              assertThat(policy).contains("`" + key.substring(0, key.indexOf('/') + 1) + "`");
            });
  }

  private static Set<String> keysInTheCode() throws IOException {
    Set<String> keys = new TreeSet<>();
    for (String folder :
        List.of("core", "protocol", "engine/lsm", "nodes", "edge/runtime", "edge/cli")) {
      try (Stream<Path> files = Files.walk(ROOT.resolve(folder))) {
        for (Path file :
            files.filter(path -> path.toString().matches(".*/src/main/.*\\.java")).toList()) {
          KEY.matcher(Files.readString(file)).results().forEach(key -> keys.add(key.group(1)));
        }
      }
    }
    keys.removeIf(NO_KEY.asMatchPredicate());
    return keys;
  }
}
