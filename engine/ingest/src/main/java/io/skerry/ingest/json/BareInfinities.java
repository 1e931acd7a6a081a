package io.skerry.ingest.json;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;

/**
 * Respells the {@code +Inf} and {@code -Inf} that VictoriaMetrics writes outside quotes as {@code
 * +INF} and {@code -INF}, which the JSON library reads.
 */
public final class BareInfinities {
  /** It takes this many bytes to tell {@code Inf} from {@code Infinity}. */
  private static final int WORD_BYTES = 4;

  private boolean inString;
  private boolean escaped;

  /** JSON has a zero byte only in UTF-16, which VictoriaMetrics does not write. */
  private boolean isUtf16;

  BareInfinities() {}

  /** A stream that is respelled as it is read, in blocks. */
  public static InputStream respelled(InputStream source) {
    BareInfinities speller = new BareInfinities();
    return new PushbackInputStream(source, WORD_BYTES) {
      @Override
      public int read(byte[] block, int offset, int length) throws IOException {
        int end = offset;
        for (int read;
            end - offset < Math.min(length, WORD_BYTES)
                && (read = super.read(block, end, offset + length - end)) >= 0; ) {
          end += read;
        }
        int done = speller.respell(block, offset, end);
        if (done == offset) {
          return end == offset && length > 0 ? -1 : end - offset;
        }
        unread(block, done, end - done);
        return done - offset;
      }
    };
  }

  /** Changes the next bytes of a text where they lie, and returns the first that needs more. */
  int respell(byte[] text, int from, int to) {
    for (int at = from; at < to && !isUtf16; at++) {
      byte next = text[at];
      isUtf16 = next == 0;
      if (inString) {
        inString = escaped || next != '"';
        escaped = !escaped && next == '\\';
      } else if (next != 'I') {
        inString = next == '"';
      } else if (to - at < WORD_BYTES) {
        return at;
      } else if (text[at + 1] == 'n' && text[at + 2] == 'f' && text[at + 3] != 'i') {
        text[at + 1] = 'N';
        text[at + 2] = 'F';
      }
    }
    return to;
  }
}
