package io.skerry.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import org.jspecify.annotations.Nullable;

/**
 * Has an event loop read all of its connections into one buffer, which stays in the core's cache. A
 * connection's last request says nothing about the size of its next, so a buffer that adapts to it
 * takes several reads for most. If a decoder still has a part of the buffer, it is left to that.
 */
final class SharedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
  static final int BYTES = 256 << 10;

  private static final FastThreadLocal<@Nullable ByteBuf> OF_THREAD =
      new FastThreadLocal<>() {
        @Override
        protected void onRemoval(@Nullable ByteBuf buffer) {
          if (buffer != null) {
            buffer.release();
          }
        }
      };

  @Override
  @SuppressWarnings("deprecation") // Netty's interface still names the type.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return BYTES;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        ByteBuf buffer = OF_THREAD.get();
        if (buffer == null || buffer.refCnt() > 1) {
          OF_THREAD.remove();
          buffer = allocator.directBuffer(BYTES, BYTES);
          OF_THREAD.set(buffer);
        }
        return buffer.clear().retain();
      }
    };
  }
}
