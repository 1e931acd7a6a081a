package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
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
        boolean expected = reference.matches(value.getBytes(UTF_8));
        matches += expected ? 1 : 0;
        long missing = ~Matcher.lettersOf(value.getBytes(UTF_8), 0, value.getBytes(UTF_8).length);
        if (matcher.matches(value) != expected
            || (expected && (matcher.requiredLetters() & missing) != 0)) {
          throw new AssertionError(regex + " on " + value);
        }
      }
    }
    assertThat(matches).isGreaterThan(10_000);
  }

  @Test
  void aValueWithoutTheRequiredTextsNeedsNoEngine() {
    byte[] value = "meter-17-east".getBytes(UTF_8);
    for (String regex : List.of("lab-[0-9]+.*", ".*-west", ".*(test|spare)7x.*", "m.*17.*17.*")) {
      assertThat(RequiredTexts.of(regex).areIn(value, 0, value.length)).as(regex).isFalse();
    }
  }

  @Test
  void rulesThatNoMeterMatchesAreTurnedAwayByTheirLetters() {
    List<String> shapes =
        List.of("lab-%d-[0-9]+", ".*-trial%d", ".*(test|spare)%dx.*", "(?i)LAB%d.*");
    byte[] meter = "meter-0123456789".getBytes(UTF_8);
    long missing = ~Matcher.lettersOf(meter, 0, meter.length);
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
          long missing = ~Matcher.lettersOf(value, 0, value.length);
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
  void refusesPatternsOnWhichTheEngineWouldHang() {
    for (String pattern :
        List.of("(?i)\\x{1c80}", "(?si:\u1c88)", "(?i)[\\x{80}-\\x{0001e000}]", "(?i)[^a-東]")) {
      assertThatThrownBy(() -> regex(pattern)).hasMessageContaining("ignores case");
    }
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

  private static String draw(Random random, List<String> parts) {
    var text = new StringBuilder();
    for (int count = random.nextInt(5); count > 0; count--) {
      text.append(parts.get(random.nextInt(parts.size())));
    }
    return text.toString();
  }
}
