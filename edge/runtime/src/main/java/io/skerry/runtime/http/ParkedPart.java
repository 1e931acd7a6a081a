package io.skerry.runtime.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Map;

/**
 * A part of a pipelined request that waits for its turn. It holds no slice of the socket's read
 * buffer, which would keep all of that from the other connections.
 *
 * @param arrivedNanos the earliest that it can have arrived
 * @param bytes what it has of the {@link BodyBudget}
 * @param fits if not, the budget had no room for it, and a body's part has lost its bytes
 */
record ParkedPart(HttpObject part, long arrivedNanos, int bytes, boolean fits) {
  /** Roughly what the objects of a part take, and those of each header. */
  private static final int PART_BYTES = 256;

  private static final int HEADER_BYTES = 64;

  /** Releases the part that was read. */
  static ParkedPart of(HttpObject read, long arrivedNanos, BodyBudget budget) {
    int bytes = sizeOf(read);
    boolean fits = budget.reserveParked(bytes);
    HttpObject kept = read;
    if (read instanceof HttpContent content && content.content().isReadable()) {
      kept =
          content.replace(
              fits
                  ? Unpooled.wrappedBuffer(ByteBufUtil.getBytes(content.content()))
                  : Unpooled.EMPTY_BUFFER);
      kept.setDecoderResult(content.decoderResult());
      content.release();
    } else if (read instanceof HttpContent) {
      return new ParkedPart(read, arrivedNanos, fits ? bytes : 0, true);
    }
    return new ParkedPart(kept, arrivedNanos, fits ? bytes : 0, fits);
  }

  private static int sizeOf(HttpObject part) {
    int bytes = PART_BYTES;
    if (part instanceof HttpContent content) {
      bytes += content.content().readableBytes();
    }
    if (part instanceof HttpRequest request) {
      bytes += request.uri().length();
      for (Map.Entry<String, String> header : request.headers()) {
        bytes += HEADER_BYTES + header.getKey().length() + header.getValue().length();
      }
    }
    return bytes;
  }
}
