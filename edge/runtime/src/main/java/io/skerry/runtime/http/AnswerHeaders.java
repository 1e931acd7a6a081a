package io.skerry.runtime.http;

import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Arrays;

/** The headers of a coming answer. Most answers have two or none, and need nothing of Netty's. */
final class AnswerHeaders {
  private static final String[] NONE = {};

  /** A name, its value, and so on. */
  private String[] texts = NONE;

  private int count;

  /** Throws {@link IllegalArgumentException} if HTTP cannot carry it. */
  void set(String name, String value) {
    if (name.isEmpty()
        || HttpHeaderValidationUtil.validateToken(name) >= 0
        || HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
      throw new IllegalArgumentException("the header " + name + " has a prohibited character");
    }
    int at = find(name);
    if (at == count) {
      texts = count < texts.length ? texts : Arrays.copyOf(texts, 2 * count + 4);
      count += 2;
    }
    texts[at] = name;
    texts[at + 1] = value;
  }

  /** Appends their lines. */
  void appendTo(StringBuilder out) {
    for (int at = 0; at < count; at += 2) {
      out.append(texts[at]).append(": ").append(texts[at + 1]).append("\r\n");
    }
  }

  HttpHeaders forNetty() {
    HttpHeaders headers = DefaultHttpHeadersFactory.headersFactory().newHeaders();
    for (int at = 0; at < count; at += 2) {
      headers.add(texts[at], texts[at + 1]);
    }
    return headers;
  }

  private int find(String name) {
    int at = 0;
    while (at < count && !texts[at].equalsIgnoreCase(name)) {
      at += 2;
    }
    return at;
  }
}
