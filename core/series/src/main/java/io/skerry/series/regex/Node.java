package io.skerry.series.regex;

import java.util.List;

/** A part of a parsed expression. A tree can be of any height, so nothing recurses over one. */
sealed interface Node {
  /** The fewest characters that it matches, or {@link Integer#MAX_VALUE} if that is less. */
  int shortest();

  /** One character. If it ignores case, the code point is {@linkplain CaseFolding#fold folded}. */
  record Literal(int codePoint, boolean ignoresCase) implements Node {
    @Override
    public int shortest() {
      return 1;
    }
  }

  /** Any one character of a set. */
  record OneOf(CharSet set) implements Node {
    @Override
    public int shortest() {
      return 1;
    }
  }

  /** A condition on a place between characters. */
  enum Anchor implements Node {
    TEXT_START,
    TEXT_END,
    LINE_START,
    LINE_END,
    WORD_EDGE,
    NO_WORD_EDGE;

    @Override
    public int shortest() {
      return 0;
    }

    boolean holds(String text, int at) {
      return switch (this) {
        case TEXT_START -> at == 0;
        case TEXT_END -> at == text.length();
        case LINE_START -> at == 0 || text.charAt(at - 1) == '\n';
        case LINE_END -> at == text.length() || text.charAt(at) == '\n';
        case WORD_EDGE -> isWord(text, at - 1) != isWord(text, at);
        case NO_WORD_EDGE -> isWord(text, at - 1) == isWord(text, at);
      };
    }

    private static boolean isWord(String text, int at) {
      return at >= 0 && at < text.length() && NamedClasses.WORD.test(text.charAt(at));
    }
  }

  /** Its parts, one after the other. */
  record Sequence(List<Node> parts, int shortest) implements Node {
    static Node of(List<Node> parts) {
      return parts.size() == 1
          ? parts.getFirst()
          : new Sequence(
              List.copyOf(parts), capped(parts.stream().mapToLong(Node::shortest).sum()));
    }
  }

  /** One of its options, the first for choice. */
  record Choice(List<Node> options, int shortest) implements Node {
    static Node of(List<Node> options) {
      return options.size() == 1
          ? options.getFirst()
          : new Choice(
              List.copyOf(options), options.stream().mapToInt(Node::shortest).min().orElseThrow());
    }
  }

  /** A group that captures. */
  record Capture(int number, Node body, int shortest) implements Node {}

  /** Its body, from {@code min} to {@code max} times. */
  record Repeat(Node body, int min, int max, boolean greedy, int shortest) implements Node {
    static final int UNBOUNDED = Integer.MAX_VALUE;

    static Repeat of(Node body, int min, int max, boolean greedy) {
      return new Repeat(body, min, max, greedy, capped((long) min * body.shortest()));
    }

    /**
     * A repetition that accepts the same texts of up to this length, with counts that the length
     * bounds. It may capture otherwise.
     */
    Repeat within(int length) {
      Node inner = body;
      int least = min;
      int most = max;
      while (inner instanceof Repeat nested && nested.min <= 1) {
        least *= nested.min;
        most = capped((long) most * nested.max);
        inner = nested.body;
      }
      // Any turns past these are empty, and an empty turn can be left out or taken again at will.
      int turns = length / Math.max(1, inner.shortest());
      return of(inner, Math.min(least, turns + 1), most >= turns ? UNBOUNDED : most, greedy);
    }
  }

  private static int capped(long count) {
    return (int) Math.min(count, Integer.MAX_VALUE);
  }
}
