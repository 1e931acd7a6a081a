package io.skerry.series.regex;

import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Unicode's simple case folding, from the JDK's tables. */
final class CaseFolding {
  private static final int DOTTED_CAPITAL_I = 0x130;
  private static final int DOTLESS_SMALL_I = 0x131;

  /** Made when a class first ignores case. */
  private static final class Table {
    /** No later plane has letters with case. */
    private static final int CASED_END = 0x20000;

    /** For each folded character, the others that fold to it. */
    static final Map<Integer, int[]> OTHERS =
        IntStream.range(0, CASED_END)
            .filter(c -> fold(c) != c)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    CaseFolding::fold,
                    Collectors.collectingAndThen(
                        Collectors.toList(), all -> all.stream().mapToInt(c -> c).toArray())));
  }

  private CaseFolding() {}

  /** The same for characters that differ only in case. The Turkish pair folds to no other. */
  static int fold(int c) {
    return c == DOTTED_CAPITAL_I || c == DOTLESS_SMALL_I
        ? c
        : Character.toLowerCase(Character.toUpperCase(c));
  }

  /** Accepts a character if the test accepts it in any case. */
  static IntPredicate inAnyCase(IntPredicate test) {
    return c -> {
      int folded = fold(c);
      int[] others = Table.OTHERS.get(folded);
      return test.test(folded) || (others != null && IntStream.of(others).anyMatch(test));
    };
  }
}
