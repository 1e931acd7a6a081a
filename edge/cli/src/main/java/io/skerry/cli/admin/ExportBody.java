package io.skerry.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.api.read.ReadApi;
import java.io.IOException;
import java.io.InputStream;

/**
 * An export's bytes. The last few are held back, since they may be the gateway's {@linkplain
 * ReadApi#BREAK_MARK_HEADER reason for breaking off}, which is then thrown.
 */
final class ExportBody extends InputStream {
  private static final int PART_BYTES = 256 << 10;

  private final InputStream in;
  private final String mark;
  private final Patience patience;
  private final byte[] buffer = new byte[PART_BYTES + ReadApi.REASON_BYTES_MAX];
  private int position;

  /** The bytes from here to {@code filled} are held back. */
  private int limit;

  private int filled;
  private boolean ended;

  ExportBody(InputStream in, String mark, Patience patience) {
    this.in = in;
    this.mark = mark;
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
      filled += patience.await(() -> in.readNBytes(buffer, held, buffer.length - held));
      if (filled < buffer.length) {
        throwAnyReason();
        ended = true;
      }
      limit = ended ? filled : PART_BYTES;
    }
    return position < limit;
  }

  private void throwAnyReason() throws IOException {
    int found = new String(buffer, 0, filled, ISO_8859_1).indexOf(mark);
    if (found >= 0) {
      int start = found + mark.length();
      throw new IOException(new String(buffer, start, filled - start, UTF_8));
    }
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
