package io.skerry.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.skerry.runtime.NativeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The few native buffers that all of a loop's sockets use in turn. A loop that wakes with cold
 * caches pays more for a trip through Netty's pool than for the system call itself.
 */
final class SocketBuffers {
  static final int READ_BYTES = 256 << 10;
  static final int WRITE_BYTES = 64 << 10;
  private static final int WRITE_BUFFERS_MAX = 256;

  private final NativeBuffer incoming = NativeBuffer.allocate(READ_BYTES);
  private final ByteBuf read = Unpooled.wrappedBuffer(incoming.bytes().duplicate());
  private final NativeBuffer[] free = new NativeBuffer[WRITE_BUFFERS_MAX];
  private int freeCount;
  private int madeCount;

  /** For a read that is used up at once. */
  NativeBuffer incoming() {
    return incoming;
  }

  /** For a channel whose first handler is done with each read when it returns. */
  RecvByteBufAllocator newReadAllocator() {
    return new DefaultMaxMessagesRecvByteBufAllocator() {
      @Override
      public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
          @Override
          public int guess() {
            return READ_BYTES;
          }

          @Override
          public ByteBuf allocate(ByteBufAllocator unused) {
            return read.clear().retain();
          }
        };
      }
    };
  }

  /** An empty buffer for writing, or null if all are in use. */
  @Nullable NativeBuffer borrow() {
    if (freeCount > 0) {
      return free[--freeCount];
    } else if (madeCount == WRITE_BUFFERS_MAX) {
      return null;
    }
    madeCount++;
    return NativeBuffer.allocate(WRITE_BYTES);
  }

  void giveBack(NativeBuffer buffer) {
    buffer.bytes().clear();
    free[freeCount++] = buffer;
  }
}
