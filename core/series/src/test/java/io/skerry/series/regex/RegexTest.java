package io.skerry.series.regex;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** RE2/J is the judge of syntax, since earlier releases stored whatever it took. */
class RegexTest {
  private static final List<String> TOKENS =
      List.of(
          """
          a b c z 0 1 7 9 _ - , : < > = ! é 😀 . * + ? | | ( ( ) ) [ [ ] ] ^ $ { } \\ \\\\ {2} {0} {1,}
          {0,2} {2,1} {,2} {01} {1001} (?: (?i) (?s) (?-s) (?m) (?U) (?i-m: (? (?- (?P<n> (?<m> (?P [^
          [:alpha:] [:^digit:] [:punct:] [:space:] [:nothing:] [: :] \\d \\D \\s \\S \\w \\W \\b \\B \\A
          \\z \\Z \\C \\Q \\E \\p \\P \\pL \\PN \\p{Greek} \\p{^Ll} \\P{^Any} \\p{} \\x \\x61 \\x{e9}
          \\x{110000} \\0 \\1 \\14 \\141 \\8 \\a \\f \\n \\r \\t \\v \\e \\_ \\- \\] \\é
          """
              .split("\\s+"));
  private static final List<String> CHARACTERS =
      List.of("a", "a", "b", "c", "z", "0", "1", "-", "]", "{", "é", "λ", " ", "\n", "\13", "😀");

  @Test
  void readsTheSameSyntaxAsRe2() {
    var random = new Random(3);
    int matched = 0;
    for (int round = 0; round < 150_000; round++) {
      String text = draw(random, TOKENS, 7);
      Pattern reference;
      try {
        reference = Pattern.compile(text, Pattern.DOTALL);
      } catch (PatternSyntaxException malformed) {
        // RE2/J alone refuses to repeat a plain brace, and takes [:] for a named class.
        // Go lets groups share a name.
        if (!text.matches(".*\\{[*+?{].*")
            && !text.contains("[:]")
            && !malformed.getDescription().equals("duplicate capture group name")
            && isTaken(text)) {
          throw new AssertionError("took " + text, malformed);
        }
        continue;
      }
      Regex regex = Regex.compile(text);
      for (int each = 0; each < 10; each++) {
        String value = draw(random, CHARACTERS, 4);
        boolean expected = reference.matches(value);
        matched += expected ? 1 : 0;
        if (matches(regex, value) != expected) {
          throw new AssertionError(text + " on " + value);
        }
      }
    }
    assertThat(matched).isGreaterThan(10_000);
  }

  @Test
  void knowsEveryAsciiClassAsRe2Does() {
    String names =
        "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit";
    for (String name : names.split(" ", -1)) {
      String text = "[[:" + name + ":]]";
      Regex regex = Regex.compile(text);
      Pattern reference = Pattern.compile(text);
      for (char c = 0; c < 256; c++) {
        String value = String.valueOf(c);
        assertThat(matches(regex, value))
            .as("%s on %d", text, (int) c)
            .isEqualTo(reference.matches(value));
      }
    }
  }

  @Test
  void knowsEveryUnicodeClassThatEarlierReleasesTook() throws ReflectiveOperationException {
    for (String table : List.of("CATEGORIES", "SCRIPTS")) {
      var field = Class.forName("com.google.re2j.UnicodeTables").getDeclaredField(table);
      field.setAccessible(true);
      var classes = (Map<?, ?>) field.get(null);
      assertThat(classes).hasSizeGreaterThan(30);
      classes.forEach(
          (name, ranges) -> {
            Regex regex = Regex.compile("\\p{" + name + "}");
            assertThat((int[][]) ranges)
                .as("%s", name)
                .matches(
                    all ->
                        name.equals("Cs")
                            || Arrays.stream(all)
                                .anyMatch(range -> matches(regex, Character.toString(range[0]))));
          });
    }
  }

  @Test
  void groupsTakeWhatRe2Gives() {
    var random = new Random(4);
    List<String> parts =
        List.of(
            "(a)",
            "(a|ab)",
            "(b|)",
            "(.*)",
            "(.*?)",
            "(.+)",
            "(a*)",
            "(é?)",
            "(?:(a)|(b))+",
            "(ab)*",
            "(a{1,40})",
            "(.{0,2}?)",
            "(a*)*",
            "(a*)+",
            "(|a)*",
            "((a)|b)*?",
            "(?U)",
            "b",
            "|");
    int matched = 0;
    for (int round = 0; round < 10_000; round++) {
      String text = draw(random, parts, 5);
      Capturer capturer = Regex.compile(text).capturer();
      Pattern reference = Pattern.compile(text, Pattern.DOTALL);
      for (int each = 0; each < 10; each++) {
        String value = draw(random, List.of("a", "a", "b", "é", "😀"), 6);
        var expected = reference.matcher(value);
        IntFunction<String> groups = capturer.match(value, () -> {});
        assertThat(groups != null).as("%s on %s", text, value).isEqualTo(expected.matches());
        for (int group = 0; groups != null && group <= reference.groupCount(); group++) {
          matched++;
          assertThat(groups.apply(group))
              .as("group %d of %s on %s", group, text, value)
              .isEqualTo(expected.group(group));
        }
      }
    }
    assertThat(matched).isGreaterThan(10_000);
  }

  @Test
  void aProgramForALengthAcceptsWhatTheWholeOneDoes() {
    var random = new Random(5);
    List<String> bodies = List.of("a", "ab", ".", "a?", "a|", "a|bb", "\\b", "^|a", "a*b?", "a+");
    List<String> counts =
        List.of("", "?", "*", "+", "{0}", "{2}", "{3,}", "{0,3}", "{1,2}", "{2,4}", "{7}");
    for (int round = 0; round < 10_000; round++) {
      String text = pick(random, bodies);
      for (int depth = 0; depth < 3; depth++) {
        text = "(?:" + text + ")" + pick(random, counts) + (random.nextInt(4) == 0 ? "b?" : "");
      }
      Node tree = RegexParser.parse(text, false).tree();
      Program whole = Program.of(tree);
      for (int each = 0; each < 10; each++) {
        String value = draw(random, List.of("a", "a", "a", "b", "ab"), 9);
        if (Run.matches(Program.forLength(tree, value.length()), value, _ -> {})
            != Run.matches(whole, value, _ -> {})) {
          throw new AssertionError(text + " on " + value);
        }
      }
    }
  }

  @Test
  void aCaptureCanBeStopped() {
    Capturer capturer = Regex.compile("(.*)x").capturer();
    assertThatThrownBy(
            () ->
                capturer.match(
                    "abc",
                    () -> {
                      throw new IllegalStateException("stopped");
                    }))
        .hasMessage("stopped");
  }

  @Test
  void aLongMatchTellsOfItsWorkAsItGoes() {
    byte[] value = "a".repeat(10_000).getBytes(UTF_8);
    List<Integer> reports = new ArrayList<>();
    Regex.compile(".*".repeat(100)).matches(value, 0, value.length, reports::add);
    assertThat(reports).allMatch(steps -> steps < 10_000);
    assertThat(reports.stream().mapToInt(steps -> steps).sum()).isGreaterThan(100 * value.length);
  }

  @Test
  void aQuotedTextMatchesItself() {
    String text = Regex.OPERATORS + "-é😀\n";
    assertThat(matches(Regex.compile(Regex.quote(text)), text)).isTrue();
  }

  @Test
  void aValueWithoutTheRequiredTextsNeedsNoEngine() {
    byte[] value = "meter-17-east".getBytes(UTF_8);
    for (String regex : List.of("lab-[0-9]+.*", ".*-west", ".*(test|spare)7x.*", "m.*17.*17.*")) {
      RequiredTexts required = RequiredTexts.of(RegexParser.parse(regex, true).tree());
      assertThat(required.areIn(value, 0, value.length)).as(regex).isFalse();
    }
  }

  private static boolean isTaken(String text) {
    try {
      Regex.compile(text);
      return true;
    } catch (IllegalArgumentException refused) {
      return false;
    }
  }

  private static boolean matches(Regex regex, String value) {
    byte[] bytes = value.getBytes(UTF_8);
    return regex.matches(bytes, 0, bytes.length, _ -> {});
  }

  private static String pick(Random random, List<String> parts) {
    return parts.get(random.nextInt(parts.size()));
  }

  private static String draw(Random random, List<String> parts, int countBound) {
    return random
        .ints(random.nextInt(countBound), 0, parts.size())
        .mapToObj(parts::get)
        .collect(Collectors.joining());
  }
}
