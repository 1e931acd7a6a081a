package io.skerry.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.api.read.ReadApi;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An export's bytes. The last few are held back if they may begin the gateway's {@linkplain
 * ReadApi#BREAK_MARK_HEADER reason for breaking off}, which is then thrown, or a late warning.
 */
final class ExportBody extends InputStream {
  private static final int PART_BYTES = 256 << 10;

  private final InputStream in;
  private final String mark;
  private final String warningMark;
  private final Consumer<String> onWarning;
  private final Patience patience;
  private final byte[] buffer = new byte[PART_BYTES + ReadApi.REASON_BYTES_MAX];
  private int position;

  /** The bytes from here to {@code filled} are held back. */
  private int limit;

  private int filled;
  private boolean ended;

  ExportBody(
      InputStream in,
      String mark,
      String warningMark,
      Consumer<String> onWarning,
      Patience patience) {
    this.in = in;
    this.mark = mark;
    this.warningMark = warningMark;
    this.onWarning = onWarning;
    this.patience = patience;
  }

  @Override
  public int read() throws IOException {
    return hasMore() ? buffer[position++] & 0xFF : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (length > 0 && !hasMore()) {
      return -1;
    }
    int count = Math.min(length, limit - position);
    System.arraycopy(buffer, position, into, offset, count);
    position += count;
    return count;
  }

  private boolean hasMore() throws IOException {
    if (position == limit && !ended) {
      int held = filled - limit;
      System.arraycopy(buffer, limit, buffer, 0, held);
      position = 0;
      limit = 0;
      filled = held;
      filled += patience.await(() -> in.readNBytes(buffer, held, PART_BYTES));
      if (filled < held + PART_BYTES) {
        String reason = cutAt(mark);
        if (reason != null) {
          throw new IOException(reason);
        }
        Optional.ofNullable(cutAt(warningMark)).ifPresent(onWarning);
        ended = true;
      }
      limit = ended ? filled : Math.min(possibleStartOf(mark), possibleStartOf(warningMark));
    }
    return position < limit;
  }

  /** Where a mark, or the start of one, lies in the buffer's last bytes. Otherwise their end. */
  private int possibleStartOf(String sought) {
    int from = filled - ReadApi.REASON_BYTES_MAX;
    String last = new String(buffer, from, filled - from, ISO_8859_1);
    int found = last.indexOf(sought);
    if (found < 0) {
      found = last.length() - sought.length();
      while (!sought.startsWith(last.substring(found))) {
        found++;
      }
    }
    return from + found;
  }

  /** Takes a mark off the end, and returns the text that followed it. */
  private @Nullable String cutAt(String sought) {
    int found = new String(buffer, 0, filled, ISO_8859_1).indexOf(sought);
    if (found < 0) {
      return null;
    }
    int start = found + sought.length();
    String text = new String(buffer, start, filled - start, UTF_8);
    filled = found;
    return text;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
