package io.skerry.series.regex;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The classes that have names. Each method gives null for a name that it does not know. */
final class NamedClasses {
  static final IntPredicate WORD = ascii("09AZ__az");

  /** The general categories, by the numbers of {@link Character#getType}. No category is 17. */
  private static final List<String> CATEGORIES =
      List.of(
          "Cn", "Lu", "Ll", "Lt", "Lm", "Lo", "Mn", "Me", "Mc", "Nd", "Nl", "No", "Zs", "Zl", "Zp",
          "Cc", "Cf", "", "Co", "Cs", "Pd", "Ps", "Pe", "Pc", "Po", "Sm", "Sc", "Sk", "So", "Pi",
          "Pf");

  private NamedClasses() {}

  /** The class of a small letter, as in {@code \d}. */
  static @Nullable IntPredicate perl(int letter) {
    return switch (letter) {
      case 'd' -> ascii("09");
      case 's' -> ascii("\t\n\f\r  ");
      case 'w' -> WORD;
      default -> null;
    };
  }

  /** As in {@code [[:alpha:]]}. */
  static @Nullable IntPredicate posix(String name) {
    return switch (name) {
      case "alnum" -> ascii("09AZaz");
      case "alpha" -> ascii("AZaz");
      case "ascii" -> ascii("\0\177");
      case "blank" -> ascii("\t\t  ");
      case "cntrl" -> ascii("\0\37\177\177");
      case "digit" -> ascii("09");
      case "graph" -> ascii("!~");
      case "lower" -> ascii("az");
      case "print" -> ascii(" ~");
      case "punct" -> ascii("!/:@[`{~");
      case "space" -> ascii("\t\r  ");
      case "upper" -> ascii("AZ");
      case "word" -> WORD;
      case "xdigit" -> ascii("09AFaf");
      default -> null;
    };
  }

  /** A category or script, as in {@code \p{Lu}} or {@code \p{Greek}}. */
  static @Nullable IntPredicate unicode(String name) {
    if (name.equals("Any")) {
      return _ -> true;
    }
    int types = typesOf(name);
    if (types != 0) {
      return c -> (types >>> Character.getType(c) & 1) != 0;
    }
    try {
      Character.UnicodeScript script = Character.UnicodeScript.forName(name);
      return c -> Character.UnicodeScript.of(c) == script;
    } catch (IllegalArgumentException unknown) {
      return null;
    }
  }

  /** A bit for each type of the category. As in RE2, C leaves out what is unassigned. */
  private static int typesOf(String name) {
    int types = 0;
    for (int type = 0; type < CATEGORIES.size(); type++) {
      String category = CATEGORIES.get(type);
      boolean within =
          type != Character.UNASSIGNED && name.length() == 1 && category.startsWith(name);
      types |= within || category.equals(name) ? 1 << type : 0;
    }
    return name.isEmpty() ? 0 : types;
  }

  /** Takes ranges in any order, each as its first and last character. */
  static IntPredicate ranges(List<int[]> ranges) {
    int[] firsts = ranges.stream().mapToInt(range -> range[0]).sorted().toArray();
    int[] lasts = ranges.stream().mapToInt(range -> range[1]).sorted().toArray();
    // Ranges may overlap. A character is in one if more have begun by it than ended before it.
    Arrays.setAll(firsts, index -> 2 * firsts[index]);
    Arrays.setAll(lasts, index -> 2 * lasts[index]);
    return c -> ~Arrays.binarySearch(firsts, 2 * c + 1) > ~Arrays.binarySearch(lasts, 2 * c - 1);
  }

  /** Takes the first and the last character of each range. */
  private static IntPredicate ascii(String bounds) {
    return c -> {
      for (int at = 0; at < bounds.length(); at += 2) {
        if (bounds.charAt(at) <= c && c <= bounds.charAt(at + 1)) {
          return true;
        }
      }
      return false;
    };
  }
}
