package io.skerry.knownbugs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScriptsTest {
  /** An issue's line ends in its scripts' names, in brackets. */
  private static final Pattern ISSUE = Pattern.compile("(?m)^- .* \\(`([\\w`, ]+)`\\)$");

  @Test
  void theKnownIssuesNameEveryScriptAndNoOther() throws IOException {
    String issues = Files.readString(Script.ROOT.resolve("docs/known-issues.md"));
    assertThat(
            ISSUE
                .matcher(issues)
                .results()
                .flatMap(issue -> Stream.of(issue.group(1).split("`, `"))))
        .containsExactlyInAnyOrderElementsOf(names());
  }

  @Test
  void onlyScriptsThatExistAreExcusedForTiming() throws IOException {
    assertThat(Files.readAllLines(Script.FOLDER.resolve("timing-decides.txt"))).isSubsetOf(names());
  }

  @Test
  void theLinterFindsNothing() throws Exception {
    Installed.require("pyflakes3");
    Process lint =
        new ProcessBuilder("pyflakes3", Script.FOLDER.toString()).redirectErrorStream(true).start();
    assertThat(new String(lint.getInputStream().readAllBytes(), UTF_8)).isEmpty();
    assertThat(lint.waitFor()).isZero();
  }

  private static List<String> names() throws IOException {
    return Script.in("").stream().map(Script::name).toList();
  }
}
