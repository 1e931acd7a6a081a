package io.skerry.promql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.promql.model.Numbers;
import io.skerry.promql.model.QueryException;
import io.skerry.series.Labels;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts a query into tokens on demand, and reports errors with their place in the text. */
final class Lexer {
  enum Kind {
    WORD,
    /** A number or a duration; a duration's value is in seconds. */
    NUMBER,
    STRING,
    SYMBOL,
    END
  }

  record Token(Kind kind, String text, double number, int start) {}

  /** A place to come back to. */
  record Mark(int position, boolean inBrackets, Token current) {}

  private static final int DEPTH_MAX = 100;
  private static final List<String> PAIRS = List.of("==", "!=", "<=", ">=", "=~", "!~");

  private final String source;
  private int position;
  private int depth;

  /** Between brackets a colon separates a range from a step; elsewhere it is part of a name. */
  private boolean inBrackets;

  private Token current;

  Lexer(String source) {
    this.source = source;
    current = new Token(Kind.END, "", 0, 0);
    next();
  }

  Mark mark() {
    return new Mark(position, inBrackets, current);
  }

  void reset(Mark mark) {
    position = mark.position;
    inBrackets = mark.inBrackets;
    current = mark.current;
  }

  Token peek() {
    return current;
  }

  Token next() {
    Token consumed = current;
    current = scan();
    return consumed;
  }

  /** Whether the next token is this symbol or keyword. Keywords ignore case. */
  boolean at(String text) {
    return (current.kind == Kind.SYMBOL || current.kind == Kind.WORD)
        && current.text.equalsIgnoreCase(text);
  }

  boolean accept(String text) {
    boolean found = at(text);
    if (found) {
      next();
    }
    return found;
  }

  void expect(String text) {
    if (!accept(text)) {
      throw unexpected('"' + text + '"');
    }
  }

  /** Bounds the recursion of the parsers. */
  void descend() {
    if (++depth > DEPTH_MAX) {
      throw error("expression is nested more than " + DEPTH_MAX + " deep");
    }
  }

  void ascend() {
    depth--;
  }

  QueryException unexpected(String expected) {
    String found = current.kind == Kind.END ? "end of input" : Labels.quote(current.text);
    return error("unexpected " + found + ", expected " + expected);
  }

  QueryException error(String message) {
    return errorAt(current.start, message);
  }

  QueryException errorAt(int offset, String message) {
    String before = source.substring(0, Math.min(offset, source.length()));
    long line = 1 + before.chars().filter(c -> c == '\n').count();
    int column = before.length() - before.lastIndexOf('\n');
    return QueryException.badRequest(line + ":" + column + ": parse error: " + message);
  }

  static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  private static boolean isWordPart(char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || isDigit(c);
  }

  private char charAt(int index) {
    return index < source.length() ? source.charAt(index) : 0;
  }

  private Token scan() {
    skipBlanks();
    int start = position;
    if (start == source.length()) {
      return new Token(Kind.END, "", 0, start);
    }
    char c = charAt(start);
    if (isDigit(c) || (c == '.' && isDigit(charAt(start + 1)))) {
      return number(start);
    }
    if (c == '"' || c == '\'' || c == '`') {
      return new Token(Kind.STRING, string(start), 0, start);
    }
    while (isWordPart(charAt(position)) || (charAt(position) == ':' && !inBrackets)) {
      position++;
    }
    if (position > start) {
      return new Token(Kind.WORD, source.substring(start, position), 0, start);
    }
    if ("(){}[],:@+-*/%^=<>!".indexOf(c) < 0) {
      String character = Character.toString(source.codePointAt(start));
      throw errorAt(start, "unexpected character " + Labels.quote(character));
    }
    inBrackets = c == '[' || (inBrackets && c != ']');
    boolean pair = PAIRS.contains(source.substring(start, Math.min(start + 2, source.length())));
    position += pair ? 2 : 1;
    return new Token(Kind.SYMBOL, source.substring(start, position), 0, start);
  }

  private void skipBlanks() {
    boolean inComment = false;
    for (; position < source.length(); position++) {
      char c = charAt(position);
      inComment = c == '#' || (inComment && c != '\n' && c != '\r');
      if (!inComment && " \t\r\n".indexOf(c) < 0) {
        return;
      }
    }
  }

  private Token number(int start) {
    boolean hex = source.regionMatches(true, start, "0x", 0, 2);
    while (isWordPart(charAt(position)) || charAt(position) == '.') {
      char c = charAt(position++);
      if (!hex && (c == 'e' || c == 'E') && (charAt(position) == '+' || charAt(position) == '-')) {
        position++;
      }
    }
    String text = source.substring(start, position);
    long millis = Durations.parseMillis(text);
    Double value = millis >= 0 ? Double.valueOf(millis / 1e3) : numberValue(text.replace("_", ""));
    if (value == null || value.isInfinite()) {
      throw errorAt(start, "bad number or duration syntax: " + Labels.quote(text));
    }
    return new Token(Kind.NUMBER, text, value, start);
  }

  private static @Nullable Double numberValue(String text) {
    if (text.matches("0[xX][0-9a-fA-F]{1,15}|0[0-7]{1,20}")) {
      return Long.decode(text).doubleValue();
    }
    return Numbers.parse(text);
  }

  private String string(int start) {
    char quote = charAt(position++);
    var bytes = new ByteArrayOutputStream();
    while (charAt(position) != quote) {
      if (position >= source.length() || (charAt(position) == '\n' && quote != '`')) {
        throw errorAt(start, "unterminated quoted string");
      }
      int codePoint = source.codePointAt(position);
      position += Character.charCount(codePoint);
      if (codePoint == '\\' && quote != '`') {
        escape(quote, bytes);
      } else {
        bytes.writeBytes(Character.toString(codePoint).getBytes(UTF_8));
      }
    }
    position++;
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.toByteArray())).toString();
    } catch (CharacterCodingException e) {
      throw errorAt(start, "string " + source.substring(start, position) + " is not valid UTF-8");
    }
  }

  private void escape(char quote, ByteArrayOutputStream bytes) {
    char c = charAt(position);
    int simple = ("abfnrtv\\" + quote).indexOf(c);
    if (simple >= 0) {
      position++;
      bytes.write(("\007\b\f\n\r\t\013\\" + quote).charAt(simple));
    } else if (isDigit(c)) {
      bytes.write(digits(3, 8, 0xff));
    } else if (c == 'x') {
      position++;
      bytes.write(digits(2, 16, 0xff));
    } else if (c == 'u' || c == 'U') {
      position++;
      int codePoint = digits(c == 'u' ? 4 : 8, 16, Character.MAX_CODE_POINT);
      bytes.writeBytes(Character.toString(codePoint).getBytes(UTF_8));
    } else {
      throw errorAt(position, "unknown escape sequence; write \\\\ for a backslash");
    }
  }

  private int digits(int count, int radix, int max) {
    long value = 0;
    for (int i = 0; i < count; i++) {
      int digit = isWordPart(charAt(position)) ? Character.digit(charAt(position), radix) : -1;
      value = value * radix + digit;
      if (digit < 0 || value > max) {
        throw errorAt(position, "malformed escape sequence");
      }
      position++;
    }
    if (value >= Character.MIN_SURROGATE && value <= Character.MAX_SURROGATE) {
      throw errorAt(position, "escape sequence is not a Unicode character");
    }
    return (int) value;
  }
}
