package io.skerry.series.regex;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.series.Matcher;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Every expression here is one that this release takes. */
class EarlierRegexesTest {
  @Test
  void objectsToWhatTheyRefuse() {
    assertThat(
            List.of(
                "(?i).*[\\x{1000}-\\x{10FFFF}].*",
                "(?i)[^a-東]",
                "\\p{Adlam}+",
                "\\p{greek}",
                "\\p{Latn}",
                "\\p{Cn}",
                "{+",
                "[[:]",
                "(?P<n>a)|(?P<n>b)",
                "\\x{1000}".repeat(25),
                "(?:a)".repeat(400)))
        .allSatisfy(regex -> assertThat(objectionTo(regex)).as(regex).isPresent());
  }

  @Test
  void objectsToWhatTheyNeverFinishCompiling() {
    assertThat(List.of("(?i)[\\\\x{9000}-\\x{2000}]", "(?s-m:a)(?i)[a-\\東]", "(?U:(?i)\\x{1C80})"))
        .allSatisfy(regex -> assertThat(objectionTo(regex)).as(regex).isPresent());
  }

  @Test
  void passesWhatTheyTake() {
    assertThat(
            List.of("(?i)m[a-я]+", "[^a-東]", "\\p{Greek}+", "(?P<n>a)|b", "a|".repeat(5000) + "b"))
        .allSatisfy(regex -> assertThat(objectionTo(regex)).as(regex).isEmpty());
  }

  private static Optional<String> objectionTo(String regex) {
    return new Matcher(Matcher.Type.REGEX, "id", regex).objectionOfEarlierReleases();
  }
}
