package io.skerry.ingest.lines;

/**
 * The byte-by-byte rules of line protocol text: where things end, and what escapes mean. They are
 * those of InfluxDB's reference parser, which its writers assume.
 */
final class LineText {
  private static final int DELETE = 0x7F;

  private LineText() {}

  /** Whether LF or CRLF is at a position. A lone CR ends nothing. */
  static boolean isLineEnd(byte[] text, int position) {
    return text[position] == '\n' || (text[position] == '\r' && text[position + 1] == '\n');
  }

  static boolean isControl(int character) {
    return (character >= 0 && character < ' ') || character == DELETE;
  }

  /** Why a line cannot have the control character at a position. */
  static String controlFlaw(byte[] text, int position) {
    return switch (text[position]) {
      case '\r' -> "a carriage return does not end a line; use LF or CRLF";
      case '\t' -> "a name or tag value cannot hold a tab, nor a line start with one";
      default -> "a name or tag value holds the control character %#04x".formatted(text[position]);
    };
  }

  static boolean endsValue(int character) {
    return character == ','
        || character == ' '
        || character == '\t'
        || character == '\n'
        || character == '\r';
  }

  static int skipBlanks(byte[] text, int position) {
    while (text[position] == ' ' || text[position] == '\t') {
      position++;
    }
    return position;
  }

  /** The next CR or LF. */
  static int nextBreak(byte[] text, int position) {
    while (text[position] != '\n' && text[position] != '\r') {
      position++;
    }
    return position;
  }

  /** The first control character, or comma, space or (if asked) equals sign that is not escaped. */
  static int nameEnd(byte[] text, int position, boolean atEquals) {
    for (; ; position++) {
      int character = text[position];
      if (character == '\\' && isDelimiter(text[position + 1], atEquals)) {
        position++;
      } else if (isDelimiter(character, atEquals) || isControl(character)) {
        return position;
      }
    }
  }

  /**
   * Removes the escapes of a name or tag value, and returns the end of the copy. Only a delimiter
   * can be escaped, so two backslashes stay two.
   */
  static int unescapeName(byte[] text, int from, int to, boolean atEquals, byte[] out, int at) {
    while (from < to) {
      if (text[from] == '\\' && from + 1 < to && isDelimiter(text[from + 1], atEquals)) {
        from++;
      }
      out[at++] = text[from++];
    }
    return at;
  }

  /**
   * The quote that closes a string, or -1. A string may span lines. A quote in the middle of a
   * value does not count: it is most likely the opening quote of a later line, which one unclosed
   * string must not take down with it.
   */
  static int closingQuote(byte[] text, int position, int end) {
    for (; position < end; position++) {
      if (text[position] == '"') {
        return endsValue(text[position + 1]) ? position : -1;
      }
      if (stringEscape(text, position) != 0) {
        position++;
      }
    }
    return -1;
  }

  /** What the two bytes at a position of a string stand for, or 0 if they are no escape. */
  static byte stringEscape(byte[] text, int position) {
    if (text[position] != '\\') {
      return 0;
    }
    return switch (text[position + 1]) {
      case '"' -> '"';
      case '\\' -> '\\';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      default -> 0;
    };
  }

  /** The end of a bad line. Whole strings are stepped over, so their text never becomes a line. */
  static int skipBadLine(byte[] text, int position, int end) {
    for (; text[position] != '\n'; position++) {
      if (text[position] == '=' && text[position + 1] == '"') {
        position = Math.max(position, closingQuote(text, position + 2, end));
      }
    }
    return position;
  }

  private static boolean isDelimiter(int character, boolean atEquals) {
    return character == ',' || character == ' ' || (atEquals && character == '=');
  }
}
