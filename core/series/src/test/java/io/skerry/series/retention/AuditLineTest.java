package io.skerry.series.retention;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.skerry.series.Matcher;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AuditLineTest {
  private static final Matcher METRIC = Matcher.metric("power");

  @Test
  void aLineHoldsNoValueThatItsDeleteLists() {
    AuditLine line =
        line(
            METRIC,
            Matcher.equal("customer", "Ann"),
            new Matcher(Matcher.Type.REGEX, "meter", "m\\.1|m\\.2"),
            new Matcher(Matcher.Type.NOT_EQUAL, "site", "north"));
    assertThat(line.toString())
        .contains("power", "customer=sha256(")
        .doesNotContain("Ann", "m.1", "m\\", "north");
  }

  @Test
  void unmaskingSelectsWhatTheDeleteDidAmongTheValuesOffered() {
    Matcher pattern = new Matcher(Matcher.Type.REGEX, "phase", "l[12]");
    Unmasker unmasker =
        new Unmasker(
            List.of(
                line(Matcher.equal("customer", "Ann"), pattern),
                line(Matcher.equal("customer", "gone")),
                line(new Matcher(Matcher.Type.REGEX, "customer", "a\\.b|Ann|gone")),
                line(METRIC, new Matcher(Matcher.Type.NOT_EQUAL, "customer", "Bob")),
                line(METRIC, new Matcher(Matcher.Type.NOT_EQUAL, "customer", "gone"))));
    assertThat(unmasker.labels()).containsExactlyInAnyOrder("customer", "phase");
    unmasker.offer("phase", "l1");
    List.of("Ann", "Bob", "a.b", "axb").forEach(value -> unmasker.offer("customer", value));
    assertThat(unmasker.deletes())
        .map(delete -> delete.deletion().selectors().toString())
        .containsExactly(
            "[{customer=\"Ann\",phase=~\"l[12]\"}]",
            "[]",
            "[{customer=~\"Ann|a\\\\.b\"}]",
            "[{__name__=\"power\",customer!=\"Bob\"}]",
            "[{__name__=\"power\"}]");
  }

  @Test
  void aLineHoldsNoTextOfAPattern() {
    AuditLine line =
        line(
            new Matcher(Matcher.Type.REGEX, "customer", "jane-doe-4711-.*"),
            new Matcher(Matcher.Type.NOT_REGEX, "mail", "(?i).*\\Qjohn.roe\\E@(north|south)|"));
    assertThat(line.toString())
        .contains("customer=~", ".*")
        .doesNotContain("jane", "doe", "-4711", "john", "roe", "north", "south");
  }

  @Test
  void aPatternThatAnEarlierReleaseLeftInClearIsRead() {
    Matcher pattern = new Matcher(Matcher.Type.REGEX, "customer", "jane\\\\.*");
    Deletion deletion = new Deletion(List.of(Selector.of(List.of(pattern))), 0, 1);
    var inClear =
        new AuditLine.MaskedCondition(
            deletion.selectors().getFirst().conditions().getFirst(), List.of());
    var selectors = List.of(new AuditLine.MaskedSelector(List.of(inClear)));
    var line =
        new AuditLine(1, 1, "admin", Optional.of(new AuditLine.Masked("salt", selectors, 0, 1)));
    assertThat(line.toString()).contains(pattern.toString());
    assertThat(new Unmasker(List.of(line)).deletes().getFirst().deletion()).isEqualTo(deletion);
  }

  @Test
  void anUnmaskedPatternMatchesTheOfferedValuesAsTheOriginalDid() {
    List<String> letters =
        List.of("a", "a", "b", "b", "A", "ü", "Ü", "😀", ".", "\\", "{", "1", "$");
    List<String> parts =
        List.of(
            ("a a b b ab A ü 😀 { 1 } \\. \\\\ \\$ \\x61 \\141 \\x{D83D} \\Qa.\\E \\Q\\E \\Qb . .*"
                 + " .* * + ? {2} {0,1} | | ( (?: (?i: ) ) (?i) (?-i) [ab] [^a] [\\\\] \\d \\pL ^ $"
                 + " \\b")
                .split(" "));
    var random = new SplittableRandom(1);
    int matches = 0;
    for (int round = 0; round < 20_000; round++) {
      Matcher original;
      try {
        original = new Matcher(Matcher.Type.REGEX, "c", text(parts, 7, random) + "(?:)");
      } catch (IllegalArgumentException malformed) {
        continue;
      }
      Unmasker unmasker = new Unmasker(List.of(line(original)));
      List<String> values = Stream.generate(() -> text(letters, 4, random)).limit(8).toList();
      values.forEach(value -> unmasker.offer("c", value));
      Selector unmasked = unmasker.deletes().getFirst().deletion().selectors().getFirst();
      Matcher rebuilt = unmasked.conditions().getFirst().compile();
      for (String value : values) {
        assertThat(rebuilt.matches(value))
            .as("%s as %s on %s", original, rebuilt, value)
            .isEqualTo(original.matches(value));
        matches += !value.isEmpty() && original.matches(value) ? 1 : 0;
      }
    }
    assertThat(matches).isGreaterThan(1000);
  }

  /** Each digest allocates, so memory stands for time. */
  @Test
  void aSearchForRunsHashesFewPartsOfAValue() {
    Matcher pattern = new Matcher(Matcher.Type.REGEX, "c", "(lab|test|staging)-.*-sandbox");
    Unmasker unmasker = new Unmasker(List.of(line(pattern)));
    var random = new SplittableRandom(1);
    List<String> values =
        Stream.generate(() -> "eu-north-" + new UUID(random.nextLong(), random.nextLong()))
            .limit(10_000)
            .toList();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    values.forEach(value -> unmasker.offer("c", value));
    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / values.size())
        .isLessThan(15_000);
  }

  private static String text(List<String> parts, int most, SplittableRandom random) {
    return random
        .ints(random.nextInt(most + 1), 0, parts.size())
        .mapToObj(parts::get)
        .collect(Collectors.joining());
  }

  @Test
  void aDeleteThatNamesTwoDbsIsOfNeither() {
    Matcher west = Matcher.equal("db", "west");
    assertThat(AuditSearch.deletesConfinedTo("db", "west", List.of(line(METRIC, west)))).hasSize(1);
    assertThat(
            AuditSearch.deletesConfinedTo(
                "db", "west", List.of(line(METRIC), line(west, Matcher.equal("db", "east")))))
        .isEmpty();
  }

  private static AuditLine line(Matcher... matchers) {
    Deletion deletion = new Deletion(List.of(Selector.of(List.of(matchers))), 0, 1);
    return AuditLine.ofDelete(
        new Deletes.Delete(1, 1, 1, deletion, Deletes.Reach.EVERYWHERE), "admin", "salt");
  }
}
