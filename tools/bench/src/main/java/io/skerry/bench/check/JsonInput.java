package io.skerry.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/**
 * The tokens of an export. Plain strings, short decimals and integers, which are nearly all of it,
 * are read in place. Any other token goes to Jackson, which so remains the judge of what is valid.
 */
final class JsonInput {
  static final int END = -1;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** A double holds any 15 digits and these powers exactly, so one division rounds correctly. */
  private static final double[] POWERS_OF_TEN = {
    1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15
  };

  private static final int LONG_DIGITS_MAX = 18;

  private final InputStream in;

  /** A zero byte follows the input, to stop loops, and a word can be loaded at any byte of it. */
  private byte[] buffer = new byte[128 << 10];

  private int position;
  private int limit;

  JsonInput(InputStream in) {
    this.in = in;
  }

  /** The next byte that is not white space, which stays unread, or {@link #END}. */
  int peek() throws IOException {
    while (position < limit || fill()) {
      int next = buffer[position] & 0xFF;
      if (next != ' ' && next != '\n' && next != '\r' && next != '\t') {
        return next;
      }
      position++;
    }
    return END;
  }

  /** Reads a sign if it comes next. */
  boolean take(char sign) throws IOException {
    boolean found = buffer[position] == sign || peek() == sign;
    position += found ? 1 : 0;
    return found;
  }

  void expect(char sign) throws IOException {
    if (!take(sign)) {
      throw brokenOff("expected " + sign);
    }
  }

  String string() throws IOException {
    if (peek() != '"') {
      throw brokenOff("expected a string");
    }
    int end = position + 1;
    while (buffer[end] >= ' ' && buffer[end] != '"' && buffer[end] != '\\') {
      end++;
    }
    if (buffer[end] != '"') {
      return token(JsonParser::getString);
    }
    String text = new String(buffer, position + 1, end - position - 1, UTF_8);
    position = end + 1;
    return text;
  }

  /** Any value that is not a number reads as NaN. */
  double number() throws IOException {
    byte[] bytes = buffer;
    int start = bytes[position] == '-' ? position + 1 : position;
    int end = start;
    long mantissa = 0;
    while (isDigit(bytes[end])) {
      mantissa = 10 * mantissa + (bytes[end++] - '0');
    }
    int point = end;
    if (bytes[end] == '.' && isDigit(bytes[end + 1])) {
      for (end++; isDigit(bytes[end]); end++) {
        mantissa = 10 * mantissa + (bytes[end] - '0');
      }
    }
    if (!isPlain(start, point, end) || end - start >= POWERS_OF_TEN.length) {
      return token(json -> json.currentToken().isNumeric() ? json.getDoubleValue() : Double.NaN);
    }
    double size = mantissa / POWERS_OF_TEN[Math.max(0, end - point - 1)];
    double value = start == position ? size : -size;
    position = end;
    return value;
  }

  long integer() throws IOException {
    byte[] bytes = buffer;
    int end = position;
    long value = 0;
    long digits = (long) WORD.get(bytes, end) ^ 0x3030303030303030L;
    if ((((digits + 0x7676767676767676L) | digits) & 0x8080808080808080L) == 0) {
      long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
      long fours = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
      value = (fours * 10_000 + (fours >>> 32)) & 0xFFFFFFFFL;
      end += Long.BYTES;
    }
    while (isDigit(bytes[end])) {
      value = 10 * value + (bytes[end++] - '0');
    }
    if (!isPlain(position, end, end) || end - position > LONG_DIGITS_MAX) {
      return token(JsonParser::getLongValue);
    }
    position = end;
    return value;
  }

  private static boolean isDigit(byte next) {
    return (char) (next - '0') < 10;
  }

  /** Whether there is a whole part with no needless zero, and the element ends with the digits. */
  private boolean isPlain(int start, int point, int end) {
    return (buffer[end] == ',' || buffer[end] == ']')
        && point > start
        && (buffer[start] != '0' || point == start + 1);
  }

  private interface Reading<T> {
    T from(JsonParser atToken);
  }

  private <T> T token(Reading<T> reading) throws IOException {
    int length = tokenLength();
    try (JsonParser json = JsonMapper.shared().createParser(buffer, position, length)) {
      JsonToken token = json.nextToken();
      if (token == null || !token.isScalarValue()) {
        throw brokenOff("expected a value");
      }
      T value = reading.from(json);
      if (json.nextToken() != null) {
        throw brokenOff("expected a comma");
      }
      position += length;
      return value;
    } catch (JacksonException e) {
      throw brokenOff(e.getOriginalMessage());
    }
  }

  /** Brings the whole of the next token into the buffer. */
  private int tokenLength() throws IOException {
    boolean quoted = peek() == '"';
    boolean escaped = false;
    for (int length = quoted ? 1 : 0; position + length < limit || fill(); length++) {
      byte next = buffer[position + length];
      if (!quoted && (next == ',' || next == ']')) {
        return length;
      } else if (quoted && !escaped && next == '"') {
        return length + 1;
      }
      escaped = !escaped && next == '\\';
    }
    throw brokenOff("it ends inside a value");
  }

  /** Reads more, keeping what is unread. Returns false at the end of the input. */
  private boolean fill() throws IOException {
    limit -= position;
    System.arraycopy(buffer, position, buffer, 0, limit);
    position = 0;
    if (limit > buffer.length / 2) {
      buffer = Arrays.copyOf(buffer, 2 * buffer.length);
    }
    int count = in.read(buffer, limit, buffer.length - limit - Long.BYTES);
    limit += Math.max(0, count);
    buffer[limit] = 0;
    return count > 0;
  }

  static IOException brokenOff(String cause) {
    return new IOException("the export broke off or is not JSON: " + cause);
  }
}
