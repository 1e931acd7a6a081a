package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/**
 * Turns the bytes of a URL or a form into text. With U+FFFD in place of a bad byte, a selector
 * would name another value than was meant, and {@code !=} would spare nothing.
 */
final class SentText {
  private SentText() {}

  /**
   * Decodes UTF-8, or refuses the request.
   *
   * @param bytes one character for each
   * @param what names them in the refusal
   */
  static String of(String bytes, String what) {
    if (isAscii(bytes)) {
      return bytes;
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.getBytes(ISO_8859_1))).toString();
    } catch (CharacterCodingException _) {
      throw new HttpException(400, what + " is not valid UTF-8");
    }
  }

  static boolean isAscii(String bytes) {
    int all = 0;
    for (int at = 0; at < bytes.length(); at++) {
      all |= bytes.charAt(at);
    }
    return all < 0x80;
  }
}
