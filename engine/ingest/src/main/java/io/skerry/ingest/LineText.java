package io.skerry.ingest;

/** The byte-by-byte rules of line protocol text: where things end, and what escapes mean. */
final class LineText {
  private LineText() {}

  static boolean isLineEnd(int character) {
    return character == '\n' || character == '\r';
  }

  static boolean endsValue(int character) {
    return character == ',' || character == ' ' || character == '\t' || isLineEnd(character);
  }

  static int skipBlanks(byte[] text, int position) {
    while (text[position] == ' ' || text[position] == '\t') {
      position++;
    }
    return position;
  }

  static int lineEnd(byte[] text, int position) {
    while (!isLineEnd(text[position])) {
      position++;
    }
    return position;
  }

  /** The first comma, space, line end or (if asked) equals sign that is not escaped. */
  static int nameEnd(byte[] text, int position, boolean atEquals) {
    for (; ; position++) {
      int character = text[position];
      if (character == '\\' && isEscapedInName(text[position + 1])) {
        position++;
      } else if (character == ','
          || character == ' '
          || isLineEnd(character)
          || (atEquals && character == '=')) {
        return position;
      }
    }
  }

  /** Removes the escapes of a name or tag value, and returns the end of the copy. */
  static int unescapeName(byte[] text, int from, int to, byte[] out, int at) {
    while (from < to) {
      if (text[from] == '\\' && from + 1 < to && isEscapedInName(text[from + 1])) {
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
      if (isStringEscape(text, position)) {
        position++;
      }
    }
    return -1;
  }

  static boolean isStringEscape(byte[] text, int position) {
    return text[position] == '\\' && (text[position + 1] == '"' || text[position + 1] == '\\');
  }

  /** The end of a bad line. Whole strings are stepped over, so their text never becomes a line. */
  static int skipBadLine(byte[] text, int position, int end) {
    for (; !isLineEnd(text[position]); position++) {
      if (text[position] == '=' && text[position + 1] == '"') {
        position = Math.max(position, closingQuote(text, position + 2, end));
      }
    }
    return position;
  }

  private static boolean isEscapedInName(int character) {
    return character == ',' || character == ' ' || character == '=' || character == '\\';
  }
}
