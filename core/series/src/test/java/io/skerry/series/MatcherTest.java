package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import com.sun.management.ThreadMXBean;
import io.skerry.series.regex.RequiredTexts;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class MatcherTest {
  @Test
  void shortcutsAgreeWithTheRegexEngine() {
    var random = new Random(1);
    List<String> patternParts = List.of("a", "b", "é", "|", "\\.", ".*", ".+", "(", ")", "\\", ".");
    List<String> valueParts = List.of("a", "b", "é", ".", "\n");
    for (int round = 0; round < 20_000; round++) {
      String regex = draw(random, patternParts);
      Pattern reference;
      try {
        reference = Pattern.compile(regex, Pattern.DOTALL);
      } catch (PatternSyntaxException e) {
        assertThatThrownBy(() -> regex(regex)).isInstanceOf(IllegalArgumentException.class);
        continue;
      }
      String value = draw(random, valueParts);
      assertThat(regex(regex).matches(value))
          .as("%s on %s", regex, value)
          .isEqualTo(reference.matches(value));
    }
  }

  @Test
  void requiredTextsNeverTurnAwayAMatch() {
    var random = new Random(2);
    List<String> patternParts =
        List.of(
            "a", "b", "ab", "1", "é", "|", ".*", ".", "*", "+", "?", "{0}", "{1,2}", "{", "}",
            "(a|b)", "(?:b)", "(?i)", "[a|(]", "[]a]", "\\d", "\\x61", "\\pL", "\\Qa\\E", "\\.",
            "^", "$");
    List<String> valueParts = List.of("a", "b", "ab", "A", "1", "é", ".", "{", "}");
    int matches = 0;
    for (int round = 0; round < 20_000; round++) {
      String regex = draw(random, patternParts) + draw(random, patternParts.subList(0, 8));
      Pattern reference;
      try {
        reference = Pattern.compile(regex, Pattern.DOTALL);
      } catch (PatternSyntaxException malformed) {
        continue;
      }
      Matcher matcher = regex(regex);
      for (int each = 0; each < 20; each++) {
        String value = draw(random, valueParts);
        boolean expected = reference.matches(value);
        matches += expected ? 1 : 0;
        long missing =
            ~RequiredTexts.lettersOf(value.getBytes(UTF_8), 0, value.getBytes(UTF_8).length);
        if (matcher.matches(value) != expected
            || (expected && (matcher.requiredLetters() & missing) != 0)) {
          throw new AssertionError(regex + " on " + value);
        }
      }
    }
    assertThat(matches).isGreaterThan(10_000);
  }

  @Test
  void rulesThatNoMeterMatchesAreTurnedAwayByTheirLetters() {
    List<String> shapes =
        List.of("lab-%d-[0-9]+", ".*-trial%d", ".*(test|spare)%dx.*", "(?i)LAB%d.*");
    byte[] meter = "meter-0123456789".getBytes(UTF_8);
    long missing = ~RequiredTexts.lettersOf(meter, 0, meter.length);
    for (int rule = 0; rule < 64; rule++) {
      Matcher matcher = regex(shapes.get(rule % 4).formatted(rule));
      assertThat(matcher.requiredLetters() & missing).as("%s", matcher).isNotZero();
    }
  }

  @Test
  void ignoringCaseRequiresNoLetterThatHasATwinOutsideAscii() {
    for (char c = 0; c < Character.MAX_VALUE; c++) {
      byte[] value = String.valueOf(c).getBytes(UTF_8);
      for (int twin : new int[] {Character.toLowerCase(c), Character.toUpperCase(c)}) {
        if (twin < 0x80 && Character.isLetter(twin)) {
          Matcher matcher = regex("(?i)" + (char) twin + ".*");
          long missing = ~RequiredTexts.lettersOf(value, 0, value.length);
          assertThat(
                  matcher.matches(value, 0, value.length)
                      && (matcher.requiredLetters() & missing) != 0)
              .as("%s on U+%04X", matcher, (int) c)
              .isFalse();
        }
      }
    }
  }

  @Test
  void requiredValuesAreKnownOnlyWhenNothingElseMatches() {
    assertThat(regex("(b|a\\.x|b)").requiredValues()).containsExactly("a.x", "b");
    assertThat(regex("a|").requiredValues()).isNull();
    assertThat(new Matcher(Matcher.Type.NOT_EQUAL, "k", "a").requiredValues()).isNull();
  }

  @Test
  void refusesPatternsThatExpandWithoutBound() {
    for (String bomb : List.of("((a{999}){999}){999}", "(([)]{999}){999})", "(".repeat(5000))) {
      assertThatThrownBy(() -> regex(bomb)).hasMessageContaining("too large");
    }
    assertThat(regex("[0-9a-f]{8}-\\d{1,3}").matches("0123abcd-12")).isTrue();
  }

  @Test
  void foldsLettersThatHaveSeveralSmallForms() {
    assertThat(regex("(?i)\\x{1c80}").matches("В")).isTrue();
    assertThat(regex("(?si:\u1c88)").matches("\ua64a")).isTrue();
    assertThat(regex("(?i)[\\x{80}-\\x{0001e000}]").matches("k")).isTrue();
    assertThat(regex("(?i)[^a-東]").matches("A")).isFalse();
    assertThat(regex("(?i)[\\\\x{9000}-\\x{2000}]").matches("в")).isTrue();
    assertThat(regex("(?i)site-東[一-龥]\\pL\\W[^a-я]").matches("SITE-東京é!1")).isTrue();
  }

  @Test
  void theLargestPatternsFitOnASmallStack() throws Exception {
    for (String part : List.of("a?", "()", "(|)", "a*", "\\b", "(a?)*", "a{0,1}", "(a?){9}")) {
      var task =
          new FutureTask<>(
              () -> {
                for (int count = 1; ; count += 1 + count / 20) {
                  assertThat(regex(part.repeat(count) + "b").matches("b")).isTrue();
                }
              });
      Thread.ofPlatform().stackSize(512 << 10).start(task);
      assertThatThrownBy(task::get).hasMessageContaining("too large");
    }
  }

  @Test
  void anAnchorDoesNotHoldAfterACharacterOutsideAscii() {
    Matcher listed = regex(".*(^|,)st(,|$).*");
    assertThat(List.of("st", "a,st", "ö,st,b")).allMatch(listed::matches);
    assertThat(List.of("öst", "ost", "😀st")).noneMatch(listed::matches);
  }

  @Test
  void alternativesKeepTheirOwnCase() {
    for (String either : List.of("L[23]|[Ll]1", "[Ll]1|L[23]")) {
      assertThat(List.of("l1", "L1", "L2")).allMatch(regex(either)::matches);
      assertThat(List.of("l2", "l3")).noneMatch(regex(either)::matches);
    }
  }

  @Test
  void classesAndFoldingKnowNewerLetters() {
    assertThat(List.of("ᲗᲑᲘᲚᲘᲡᲘ", "𬀩")).allMatch(regex("\\pL+")::matches);
    assertThat(List.of("₺", "₽")).allMatch(regex("\\p{Sc}")::matches);
    assertThat(regex("(?i)თბილისი").matches("ᲗᲑᲘᲚᲘᲡᲘ")).isTrue();
  }

  @Test
  void quotedTextCannotHideAnExpressionsSize() {
    for (String bomb :
        List.of(".?\\Q\\E{1000}".repeat(12), ".(\\Q" + "x".repeat(60_000) + "\\E){400}")) {
      assertThatThrownBy(() -> regex(bomb)).hasMessageContaining("too large");
    }
  }

  @Test
  void storedExpressionsOfAnySizeMatchOnASmallStack() throws Exception {
    var task =
        new FutureTask<Void>(
            () -> {
              assertThat(regex(".{1,1000}").matches("x".repeat(1000))).isTrue();
              assertThat(regex(".{1,1000}").matches("x".repeat(1001))).isFalse();
              Matcher optional = stored(".?\\Q\\E{1000}".repeat(12));
              assertThat(optional.matches("m1")).isTrue();
              assertThat(optional.matches("x".repeat(12_001))).isFalse();
              Matcher nested = stored("m(a?b?)" + "\\Q\\E{1000}".repeat(3));
              assertThat(nested.matches("mbba")).isTrue();
              assertThat(nested.matches("mc")).isFalse();
              Matcher quoted = stored(".(\\Q" + "x".repeat(60_000) + "\\E){0,400}");
              assertThat(quoted.matches("m")).isTrue();
              assertThat(quoted.matches("mx")).isFalse();
              assertThat(stored("(".repeat(30_000) + "a" + ")".repeat(30_000)).matches("a"))
                  .isTrue();
            },
            null);
    Thread.ofPlatform().stackSize(256 << 10).start(task);
    task.get();
  }

  @Test
  void anExpressionHoldsMemoryByItsTextAndNotByItsRepetitions() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    regex("(x{1000}){18}");
    long before = threads.getCurrentThreadAllocatedBytes();
    for (int each = 0; each < 100; each++) {
      assertThat(regex("(x{1000}){18}").matches("m1")).isFalse();
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100 * 200_000);
  }

  @Test
  void matchesInsideStoredKeys() {
    Labels labels = Labels.of("z", "x".repeat(300), "__name__", "m", "😀", "1", "\uffee", "2");
    byte[] key = labels.key();
    assertThat(labels.without("z")).hasToString("{__name__=\"m\", \"\uffee\"=\"2\", \"😀\"=\"1\"}");
    assertThat(Matcher.equal("😀", "1").matchesKey(key, 0, key.length)).isTrue();
    assertThat(Matcher.equal("missing", "").matchesKey(key, 0, key.length)).isTrue();
    assertThat(Matcher.equal("z", "x").matchesKey(key, 0, key.length)).isFalse();
  }

  private static Matcher regex(String regex) {
    return new Matcher(Matcher.Type.REGEX, "k", regex);
  }

  private static Matcher stored(String regex) {
    return new Condition(Matcher.Type.REGEX, "k", regex).compile();
  }

  private static String draw(Random random, List<String> parts) {
    var text = new StringBuilder();
    for (int count = random.nextInt(5); count > 0; count--) {
      text.append(parts.get(random.nextInt(parts.size())));
    }
    return text.toString();
  }
}
