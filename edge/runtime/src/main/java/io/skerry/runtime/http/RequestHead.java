package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import org.jspecify.annotations.Nullable;

/**
 * A request's first line and headers. Few headers are ever asked for, so they stay as bytes.
 * Immutable.
 */
final class RequestHead {
  // For each header.
  static final int NAME = 0;
  static final int NAME_END = 1;
  static final int VALUE = 2;
  static final int VALUE_END = 3;
  static final int MARKS = 4;

  final String method;

  /** It has one character for each byte. */
  final String uri;

  final HttpVersion version;
  private final byte[] text;
  private final int[] marks;

  RequestHead(String method, String uri, HttpVersion version, byte[] text, int[] marks) {
    this.method = method;
    this.uri = uri;
    this.version = version;
    this.text = text;
    this.marks = marks;
  }

  static RequestHead of(HttpRequest request) {
    var text = new ByteWriter(512);
    int[] marks = new int[MARKS * request.headers().size()];
    int at = 0;
    for (var headers = request.headers().iteratorCharSequence(); headers.hasNext(); at += MARKS) {
      var header = headers.next();
      marks[at + NAME] = text.size();
      text.write(Slice.of(header.getKey().toString().getBytes(ISO_8859_1)));
      marks[at + NAME_END] = text.size();
      marks[at + VALUE] = text.size();
      text.write(Slice.of(header.getValue().toString().getBytes(ISO_8859_1)));
      marks[at + VALUE_END] = text.size();
    }
    return new RequestHead(
        request.method().name(), request.uri(), request.protocolVersion(), text.toArray(), marks);
  }

  int headers() {
    return marks.length / MARKS;
  }

  /** The size of all headers' names and values, or a little more. */
  int bytes() {
    return text.length;
  }

  /** The first value of a header, whatever the case of its name. */
  @Nullable String header(String name) {
    int at = find(name, 0);
    return at < 0 ? null : value(at);
  }

  /** Whether a header has any other value than this. */
  boolean hasOtherValue(String name, String value) {
    int at = find(name, 0);
    while (at >= 0 && value(at).equals(value)) {
      at = find(name, at + MARKS);
    }
    return at >= 0;
  }

  private int find(String name, int from) {
    for (int at = from; at < marks.length; at += MARKS) {
      if (is(name, text, marks[at + NAME], marks[at + NAME_END])) {
        return at;
      }
    }
    return -1;
  }

  private String value(int at) {
    return new String(
        text, marks[at + VALUE], marks[at + VALUE_END] - marks[at + VALUE], ISO_8859_1);
  }

  /** Whether printable text is a word of letters, digits and hyphens, in any case. */
  static boolean is(String word, byte[] text, int from, int to) {
    if (to - from != word.length()) {
      return false;
    }
    for (int index = 0; index < word.length(); index++) {
      if (((text[from + index] ^ word.charAt(index)) & ~' ') != 0) {
        return false;
      }
    }
    return true;
  }
}
