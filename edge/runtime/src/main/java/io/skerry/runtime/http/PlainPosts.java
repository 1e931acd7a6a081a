package io.skerry.runtime.http;

import static io.skerry.runtime.http.RequestHead.MARKS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.FastThreadLocal;
import io.skerry.base.bytes.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a read that is exactly one request of the plainest kind, as nearly every write is.
 * Netty's decoder takes ten times as long. This one refuses nothing and allows no doubt about where
 * a request ends: whatever is not just so is left to Netty.
 *
 * <pre>
 * request = "POST /" visible* " HTTP/1.1" CRLF (name ":" " "* printable* CRLF)* CRLF body
 * name    = (letter | digit | "-")+
 * </pre>
 *
 * <p>No value ends in a space. There is one {@code Content-Length}, which is the body's, and no
 * {@code Transfer-Encoding} or {@code Expect}. A {@code Connection} is {@code keep-alive}.
 */
final class PlainPosts {
  private static final int HEAD_BYTES_MAX = 4 << 10;
  private static final int HEADERS_MAX = 64;
  private static final int LENGTH_DIGITS_MAX = 9;

  private static final byte[] START = "POST /".getBytes(ISO_8859_1);
  private static final byte[] VERSION = " HTTP/1.1\r\n".getBytes(ISO_8859_1);
  private static final int CRLF = '\n' << Byte.SIZE | '\r';
  private static final long ONES = 0x0101010101010101L;

  private static final int NONE = -1;

  private static final boolean[] IN_NAME = new boolean[256];

  static {
    for (char each = '-'; each <= 'z'; each++) {
      IN_NAME[each] = each == '-' || Character.isLetterOrDigit(each);
    }
  }

  private static final FastThreadLocal<PlainPosts> OF_THREAD =
      new FastThreadLocal<>() {
        @Override
        protected PlainPosts initialValue() {
          return new PlainPosts();
        }
      };

  /** Zeros follow what was read, and end every scan. */
  private final byte[] text = new byte[HEAD_BYTES_MAX + 2 * Long.BYTES];

  private final int[] marks = new int[MARKS * HEADERS_MAX];
  private int contentLength;

  private PlainPosts() {}

  /** If the bytes are such a request, it returns its head and leaves only its body readable. */
  static @Nullable RequestHead read(ByteBuf in) {
    return OF_THREAD.get().take(in);
  }

  private @Nullable RequestHead take(ByteBuf in) {
    int size = Math.min(in.readableBytes(), HEAD_BYTES_MAX);
    in.getBytes(in.readerIndex(), text, 0, size);
    Arrays.fill(text, size, size + 2 * Long.BYTES, (byte) 0);
    int uri = START.length - 1;
    int uriEnd = has(START, 0) ? endOfRun(uri, '!') : NONE;
    if (uriEnd == NONE || !has(VERSION, uriEnd)) {
      return null;
    }
    contentLength = NONE;
    int at = uriEnd + VERSION.length;
    int marked = 0;
    for (; !isLineEnd(at); marked += MARKS) {
      at = marked < marks.length ? readHeader(at, marked) : NONE;
      if (at == NONE) {
        return null;
      }
    }
    if (contentLength == NONE || contentLength != in.readableBytes() - (at + 2)) {
      return null;
    }
    in.skipBytes(at + 2);
    return new RequestHead(
        "POST",
        new String(text, uri, uriEnd - uri, ISO_8859_1),
        HttpVersion.HTTP_1_1,
        Arrays.copyOf(text, at),
        Arrays.copyOf(marks, marked));
  }

  /** Returns where the next line starts. */
  private int readHeader(int name, int mark) {
    int nameEnd = name;
    while (IN_NAME[text[nameEnd] & 0xFF]) {
      nameEnd++;
    }
    int value = nameEnd + 1;
    while (text[value] == ' ') {
      value++;
    }
    int end = endOfRun(value, ' ');
    if (nameEnd == name
        || text[nameEnd] != ':'
        || !isLineEnd(end)
        || text[end - 1] == ' '
        || !leavesFramingPlain(name, nameEnd, value, end)) {
      return NONE;
    }
    marks[mark + RequestHead.NAME] = name;
    marks[mark + RequestHead.NAME_END] = nameEnd;
    marks[mark + RequestHead.VALUE] = value;
    marks[mark + RequestHead.VALUE_END] = end;
    return end + 2;
  }

  private boolean leavesFramingPlain(int name, int nameEnd, int value, int end) {
    if (RequestHead.is("content-length", text, name, nameEnd)) {
      return contentLength == NONE && readLength(value, end);
    } else if (RequestHead.is("connection", text, name, nameEnd)) {
      return RequestHead.is("keep-alive", text, value, end);
    }
    return !RequestHead.is("transfer-encoding", text, name, nameEnd)
        && !RequestHead.is("expect", text, name, nameEnd);
  }

  private boolean readLength(int from, int to) {
    contentLength = 0;
    for (int at = from; at < to; at++) {
      if (text[at] < '0' || text[at] > '9') {
        return false;
      }
      contentLength = 10 * contentLength + text[at] - '0';
    }
    return to > from && to - from <= LENGTH_DIGITS_MAX;
  }

  /** The first byte that is not from {@code least} to a tilde. */
  private int endOfRun(int from, char least) {
    for (int at = from; ; at += Long.BYTES) {
      long word = Bytes.getLong(text, at);
      long others = ((word - ONES * least) | (word + ONES) | word) & (ONES << 7);
      if (others != 0) {
        return at + Long.numberOfTrailingZeros(others) / Byte.SIZE;
      }
    }
  }

  private boolean isLineEnd(int at) {
    return (Bytes.getInt(text, at) & 0xFFFF) == CRLF;
  }

  private boolean has(byte[] expected, int at) {
    return Arrays.equals(expected, 0, expected.length, text, at, at + expected.length);
  }
}
