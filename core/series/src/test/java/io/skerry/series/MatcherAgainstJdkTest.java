package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Writes random expressions for Skerry and for the JDK's engine, which shares no code with it. */
class MatcherAgainstJdkTest {
  /** Old and new letters, in every case that each has, and some that have none. */
  private static final List<String> CHARACTERS =
      "aaAlLlLkK\u212asS\u017f1,_ \nöÖσςΣвВ\u1c80თᲗ𞤀𞤢ꭰᎠ𬀩₺😀"
          .codePoints()
          .mapToObj(Character::toString)
          .toList();

  private static final String WORD = "[0-9A-Za-z_]";
  private static final String EDGE = "(?-i:(?<=W)(?!W)|(?<!W)(?=W))".replace("W", WORD);

  /** The same expression in the two dialects. */
  private record Both(String ours, String jdk) {
    Both(String same) {
      this(same, same);
    }

    Both then(Both next) {
      return new Both(ours + next.ours, jdk + next.jdk);
    }
  }

  private static final List<Both> ANCHORS =
      List.of(
          new Both("^", "\\A"),
          new Both("$", "\\z"),
          new Both("\\A"),
          new Both("\\z"),
          new Both("(?m:^)", "(?<![^\\n])"),
          new Both("(?m:$)", "(?![^\\n])"),
          new Both("\\b", EDGE),
          new Both("\\B", "(?!" + EDGE + ")"));

  /** The JDK folds no named class as RE2 does, so those that case can change are kept from it. */
  private static final List<Both> CLASSES =
      List.of(
          new Both("."),
          new Both("(?-s:.)", "[^\\n]"),
          new Both("\\d"),
          new Both("\\S"),
          new Both("\\pL"),
          new Both("\\PL"),
          new Both("\\p{Sc}"),
          new Both("[^\\pL\\d]"),
          new Both("\\p{Han}", "\\p{IsHan}"),
          new Both("\\p{Georgian}", "\\p{IsGeorgian}"),
          new Both("(?-i:\\p{Lu})"),
          new Both("(?-i:\\P{Ll})"),
          new Both("(?-i:\\w)"),
          new Both("(?i:\\W)", "(?-i:[^\\w\u212a\u017f])"),
          new Both("(?i:[[:upper:]])", "(?-i:[a-zA-Z\u212a\u017f])"),
          new Both("[Ll]"),
          new Both("[a-z]"),
          new Both("[^a-z]"),
          new Both("[а-я]"),
          new Both("[ა-ჰ𞤢-𞥃]"));

  private static final List<String> REPEATS =
      List.of("*", "+", "?", "*?", "{2}", "{0,2}", "{2,}", "{1,90}");

  private final Random random = new Random(6);

  @Test
  void matchesWhatTheJdkMatches() {
    int matched = 0;
    for (int round = 0; round < 20_000; round++) {
      Both regex = new Both(random.nextInt(4) == 0 ? "(?i)" : "").then(choice(2));
      Pattern reference = Pattern.compile(regex.jdk, Pattern.DOTALL | Pattern.UNICODE_CASE);
      Matcher matcher = new Condition(Matcher.Type.REGEX, "k", regex.ours).compile();
      for (int each = 0; each < 30; each++) {
        var value = new StringBuilder();
        for (int count = random.nextInt(4); count > 0; count--) {
          value.append(pick(CHARACTERS));
        }
        boolean expected = reference.matcher(value).matches();
        matched += expected ? 1 : 0;
        byte[] inKey = ("é" + value + "a").getBytes(UTF_8);
        if (matcher.matches(inKey, 2, inKey.length - 3) != expected) {
          throw new AssertionError(regex.ours + " on " + value + " should be " + expected);
        }
      }
    }
    assertThat(matched).isGreaterThan(30_000);
  }

  private Both choice(int depth) {
    Both choice = sequence(depth);
    while (random.nextInt(3) == 0) {
      choice = choice.then(new Both("|")).then(sequence(depth));
    }
    return choice;
  }

  private Both sequence(int depth) {
    Both sequence = new Both("");
    for (int count = random.nextInt(4); count > 0; count--) {
      sequence = sequence.then(part(depth));
    }
    return sequence;
  }

  private Both part(int depth) {
    int kind = random.nextInt(depth > 0 ? 10 : 8);
    if (kind == 0) {
      return pick(ANCHORS);
    } else if (kind < 8) {
      Both one =
          switch (kind) {
            case 1, 2, 3 -> pick(CLASSES);
            case 4 ->
                new Both(pick(List.of("[", "[^")) + pick(CHARACTERS) + pick(CHARACTERS) + "]");
            default -> new Both(pick(CHARACTERS));
          };
      return one.then(new Both(random.nextInt(3) == 0 ? pick(REPEATS) : ""));
    }
    Both group =
        new Both(pick(List.of("(", "(?:", "(?i:", "(?-i:")))
            .then(choice(depth - 1))
            .then(new Both(")"));
    // The JDK ends a loop at an empty turn even if turns are owed, so it gets those written out.
    return switch (random.nextInt(6)) {
      case 0 -> group.then(new Both("*"));
      case 1 -> group.then(new Both("?"));
      case 2 -> group.then(new Both("+", group.jdk + "*"));
      case 3 -> group.then(new Both("{2}", group.jdk));
      default -> group;
    };
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
