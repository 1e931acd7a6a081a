package io.skerry.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Lends a loop's one array to a body that a single read has brought whole, as most are. It holds no
 * memory past its handler, so it takes nothing of the {@link BodyBudget}.
 */
final class WholeBody {
  private static final FastThreadLocal<byte[]> OF_THREAD = new FastThreadLocal<>();

  private WholeBody() {}

  /** Valid until this thread's next call. */
  static HttpExchange.Body of(ByteBuf content) {
    int length = content.readableBytes();
    byte[] array = OF_THREAD.get();
    if (array == null || array.length < length) {
      array = new byte[Math.min(2 * length, Math.max(length, SharedReadBuffer.BYTES))];
      OF_THREAD.set(array);
    }
    content.getBytes(content.readerIndex(), array, 0, length);
    return new HttpExchange.Body(array, 0, length);
  }
}
