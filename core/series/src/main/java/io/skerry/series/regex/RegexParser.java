package io.skerry.series.regex;

import io.skerry.series.regex.Node.Anchor;
import io.skerry.series.regex.Node.Repeat;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Reads RE2's syntax, and measures the expression as it goes. */
final class RegexParser {
  /** The most characters an expression may stand for once its repetitions are written out. */
  private static final int SIZE_MAX = 20_000;

  /** What an operator, an anchor or a parenthesis counts for. */
  private static final int OPERATOR_SIZE = 20;

  private static final int NESTING_MAX = 100;
  private static final int COUNT_MAX = 1000;

  /** Each flag's bit is its letter's position. */
  private static final String FLAG_LETTERS = "imsU";

  private static final int IGNORES_CASE = 1;
  private static final int MULTILINE = 2;
  private static final int DOT_TAKES_NEWLINE = 4;
  private static final int UNGREEDY = 8;

  /** The outcome. {@code names} has the numbers of the groups that are named. */
  record Parsed(Node tree, int groupCount, Map<String, List<Integer>> names, boolean overLimit) {}

  /** Hears where the expression's text stands for plain characters, from left to right. */
  interface Listener {
    Listener NONE = new Listener() {};

    default void onLiteral(Node.Literal literal, int start, int end) {}

    /** A repetition applies to the last literal alone. */
    default void onLiteralRepeated() {}
  }

  /** A group that is still open. The whole expression is one. */
  private static final class Group {
    /** 0 if it does not capture. */
    final int number;

    final long sizeBefore;
    final List<Node> options = new ArrayList<>();
    final List<Node> parts = new ArrayList<>();
    int flags;

    Group(int number, long sizeBefore, int flags) {
      this.number = number;
      this.sizeBefore = sizeBefore;
      this.flags = flags;
    }

    void endOption() {
      options.add(Node.Sequence.of(parts));
      parts.clear();
    }

    Node end() {
      endOption();
      Node body = Node.Choice.of(options);
      return number == 0 ? body : new Node.Capture(number, body, body.shortest());
    }
  }

  private record Counts(int min, int max) {}

  private final CharReader in;
  private final boolean limited;
  private final Listener listener;
  private final Deque<Group> enclosing = new ArrayDeque<>();
  private final Map<String, List<Integer>> names = new HashMap<>();
  private Group group = new Group(0, 0, DOT_TAKES_NEWLINE);
  private int groupCount;
  private long size;
  private long lastPartSize;
  private boolean overLimit;

  private RegexParser(String text, boolean limited, Listener listener) {
    this.listener = listener;
    in = new CharReader(text);
    this.limited = limited;
  }

  /**
   * Parses an expression.
   *
   * @throws IllegalArgumentException if it is malformed, or is {@code limited} and too large
   */
  static Parsed parse(String text, boolean limited) {
    return new RegexParser(text, limited, Listener.NONE).parse();
  }

  /** Goes through an expression of any size. */
  static void read(String text, Listener listener) {
    var _ = new RegexParser(text, false, listener).parse();
  }

  private Parsed parse() {
    int lastRepeatStart = -1;
    while (!in.atEnd()) {
      int start = in.position();
      Counts counts = counts();
      if (counts == null) {
        part();
      } else if (lastRepeatStart >= 0) {
        throw in.error("invalid nested repetition operator", lastRepeatStart);
      } else {
        repeat(counts, start);
      }
      lastRepeatStart = counts == null ? -1 : start;
      overLimit |= size > SIZE_MAX || enclosing.size() > NESTING_MAX;
      if (overLimit && limited) {
        throw new IllegalArgumentException(
            "regular expression is too large: the limits are %d characters with repetitions written out and operators counted %d times, and %d nested groups"
                .formatted(SIZE_MAX, OPERATOR_SIZE, NESTING_MAX));
      }
    }
    if (!enclosing.isEmpty()) {
      throw in.error("missing closing )", 0);
    }
    names.replaceAll((_, numbers) -> List.copyOf(numbers));
    return new Parsed(group.end(), groupCount, Map.copyOf(names), overLimit);
  }

  private void part() {
    int start = in.position();
    if (in.accept("(")) {
      open();
    } else if (in.accept(")")) {
      close();
    } else if (in.accept("|")) {
      group.endOption();
      size += OPERATOR_SIZE;
    } else if (in.accept(".")) {
      add(new Node.OneOf(has(DOT_TAKES_NEWLINE) ? CharSet.ALL : CharSet.ALL_BUT_NEWLINE), 1);
    } else if (in.accept("^")) {
      add(has(MULTILINE) ? Anchor.LINE_START : Anchor.TEXT_START, OPERATOR_SIZE);
    } else if (in.accept("$")) {
      add(has(MULTILINE) ? Anchor.LINE_END : Anchor.TEXT_END, OPERATOR_SIZE);
    } else if (in.accept("\\A")) {
      add(Anchor.TEXT_START, OPERATOR_SIZE);
    } else if (in.accept("\\z")) {
      add(Anchor.TEXT_END, OPERATOR_SIZE);
    } else if (in.accept("\\b")) {
      add(Anchor.WORD_EDGE, OPERATOR_SIZE);
    } else if (in.accept("\\B")) {
      add(Anchor.NO_WORD_EDGE, OPERATOR_SIZE);
    } else if (in.accept("\\Q")) {
      for (boolean ended = in.atEnd() || in.accept("\\E"); !ended; start = in.position()) {
        int c = in.next();
        ended = in.atEnd() || in.accept("\\E");
        addLiteral(c, start);
      }
    } else {
      int unicodeClassesBefore = in.unicodeClasses();
      IntPredicate set = in.bracketedClass(has(IGNORES_CASE));
      set = set != null ? set : in.escapedClass(has(IGNORES_CASE));
      if (set != null) {
        add(
            new Node.OneOf(new CharSet(set)),
            Math.max(1, in.unicodeClasses() - unicodeClassesBefore));
      } else {
        addLiteral(in.character(), start);
      }
    }
  }

  private boolean has(int flag) {
    return (group.flags & flag) != 0;
  }

  private void addLiteral(int c, int start) {
    var literal = new Node.Literal(has(IGNORES_CASE) ? CaseFolding.fold(c) : c, has(IGNORES_CASE));
    listener.onLiteral(literal, start, in.position());
    add(literal, 1);
  }

  private void add(Node part, long partSize) {
    group.parts.add(part);
    size = Math.min(size + partSize, Integer.MAX_VALUE);
    lastPartSize = partSize;
  }

  private void open() {
    int start = in.position() - 1;
    if (in.accept("?P<") || in.accept("?<")) {
      String name = in.all(NamedClasses.WORD);
      if (!in.accept(">") || name.isEmpty()) {
        throw in.error("invalid named capture", start);
      }
      names.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(groupCount + 1);
      enter(++groupCount, group.flags);
    } else if (in.accept("?")) {
      int on = flags();
      boolean minus = in.accept("-");
      int off = flags();
      int end = in.next();
      if ((end != ':' && end != ')') || (minus && off == 0)) {
        throw in.error("invalid or unsupported Perl syntax", start);
      } else if (end == ':') {
        enter(0, group.flags);
      }
      group.flags = (group.flags | on) & ~off;
    } else {
      enter(++groupCount, group.flags);
    }
  }

  private int flags() {
    return in.all(c -> FLAG_LETTERS.indexOf(c) >= 0)
        .chars()
        .reduce(0, (flags, letter) -> flags | 1 << FLAG_LETTERS.indexOf(letter));
  }

  private void enter(int number, int flags) {
    enclosing.push(group);
    group = new Group(number, size, flags);
  }

  private void close() {
    if (enclosing.isEmpty()) {
      throw in.error("unexpected )", 0);
    }
    Group closed = group;
    long inside = size - closed.sizeBefore;
    size = closed.sizeBefore;
    group = enclosing.pop();
    add(closed.end(), inside + 2 * OPERATOR_SIZE);
  }

  /** Null if no repetition is next. A brace that begins none is a plain character. */
  private @Nullable Counts counts() {
    int start = in.position();
    if (in.accept("*")) {
      return new Counts(0, Repeat.UNBOUNDED);
    } else if (in.accept("+")) {
      return new Counts(1, Repeat.UNBOUNDED);
    } else if (in.accept("?")) {
      return new Counts(0, 1);
    }
    int min = in.accept("{") ? count() : -1;
    int max = !in.accept(",") ? min : in.peek() == '}' ? Repeat.UNBOUNDED : count();
    if (min < 0 || max < 0 || !in.accept("}")) {
      in.goBackTo(start);
      return null;
    } else if (min > max || (max == Repeat.UNBOUNDED ? min : max) > COUNT_MAX) {
      throw in.error("invalid repeat count", start);
    }
    return new Counts(min, max);
  }

  /** -1 unless there is a number with no leading zero. */
  private int count() {
    String digits = in.all(c -> c >= '0' && c <= '9');
    if (digits.isEmpty() || (digits.length() > 1 && digits.startsWith("0"))) {
      return -1;
    }
    return digits.length() > 4 ? COUNT_MAX + 1 : Integer.parseInt(digits);
  }

  private void repeat(Counts counts, int start) {
    boolean greedy = in.accept("?") == has(UNGREEDY);
    if (group.parts.isEmpty()) {
      throw in.error("missing argument to repetition operator", start);
    } else if (group.parts.getLast() instanceof Node.Literal) {
      listener.onLiteralRepeated();
    }
    int copies = Math.max(1, counts.max == Repeat.UNBOUNDED ? counts.min : counts.max);
    size -= lastPartSize;
    add(
        Repeat.of(group.parts.removeLast(), counts.min, counts.max, greedy),
        Math.min(lastPartSize * copies + OPERATOR_SIZE, Integer.MAX_VALUE));
  }
}
