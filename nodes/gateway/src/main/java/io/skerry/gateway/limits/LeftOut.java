package io.skerry.gateway.limits;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * What a sender was told is not stored and need not be sent again.
 *
 * @param count lines, series or points, as its protocol counts. A whole request counts as one
 * @param causes a few examples, each of another kind
 */
public record LeftOut(long count, List<String> causes) {
  public static final LeftOut NOTHING = new LeftOut(0, List.of());

  static final int CAUSES_MAX = 4;

  private static final int CAUSE_CHARACTERS_MAX = 300;
  private static final int KIND_LETTERS = 16;

  /** Takes any number of causes, which may quote whatever was sent. */
  public static LeftOut of(long count, List<String> causes) {
    if (count == 0) {
      return NOTHING;
    }
    SequencedMap<String, String> byKind = new LinkedHashMap<>();
    for (int index = 0; index < causes.size() && byKind.size() < CAUSES_MAX; index++) {
      byKind.putIfAbsent(kindOf(causes.get(index)), causes.get(index));
    }
    return new LeftOut(count, byKind.values().stream().map(LeftOut::printable).toList());
  }

  public LeftOut plus(LeftOut other) {
    List<String> both = new ArrayList<>(causes);
    both.addAll(other.causes);
    return of(count + other.count, both);
  }

  /** Causes of one kind begin with different places, and end in the same words. */
  static String kindOf(String cause) {
    var letters = new StringBuilder();
    for (int at = cause.length() - 1; at >= 0 && letters.length() < KIND_LETTERS; at--) {
      if (Character.isLetter(cause.charAt(at))) {
        letters.append(cause.charAt(at));
      }
    }
    return letters.toString();
  }

  private static String printable(String cause) {
    var text = new StringBuilder();
    cause
        .codePoints()
        .limit(CAUSE_CHARACTERS_MAX)
        .forEach(next -> text.appendCodePoint(Character.isISOControl(next) ? ' ' : next));
    return text.toString();
  }
}
