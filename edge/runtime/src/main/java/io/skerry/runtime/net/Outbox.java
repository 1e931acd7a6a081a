package io.skerry.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.skerry.base.bytes.Slice;
import io.skerry.runtime.NativeBuffer;
import io.skerry.runtime.Sockets;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The frames for one peer that the kernel has yet to take. A turn's frames mostly fit one borrowed
 * buffer, which goes straight to the socket. The rest waits in chunks, and goes through Netty.
 */
final class Outbox {
  private static final int MIN_CHUNK_BYTES = 512;
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  private final TcpNetwork network;
  private final List<ByteBuf> chunks = new ArrayList<>();

  /** While there is one, it holds all that is queued. */
  private @Nullable NativeBuffer borrowed;

  private int chunkBytes;

  /** With what Netty holds. */
  private long queuedBytes;

  Outbox(TcpNetwork network) {
    this.network = network;
  }

  long queuedBytes() {
    return queuedBytes;
  }

  /** Whether it has frames that no socket was given. */
  boolean hasUnsent() {
    return borrowed != null || chunkBytes > 0;
  }

  /** Copies in a whole frame. */
  void add(Slice frame) {
    if (queuedBytes == 0) {
      borrowed = network.buffers().borrow();
    }
    if (borrowed != null && borrowed.bytes().remaining() >= frame.length()) {
      borrowed.bytes().put(frame.array(), frame.offset(), frame.length());
    } else {
      keep();
      addToChunks(frame);
    }
    account(frame.length());
  }

  private void addToChunks(Slice frame) {
    for (int done = 0; done < frame.length(); ) {
      int left = frame.length() - done;
      if (chunks.isEmpty() || !chunks.getLast().isWritable()) {
        addChunk(Math.max(left, chunkBytes));
      }
      int count = Math.min(left, chunks.getLast().writableBytes());
      chunks.getLast().writeBytes(frame.array(), frame.offset() + done, count);
      done += count;
    }
    chunkBytes += frame.length();
  }

  private void addChunk(int wantedBytes) {
    int size = Math.clamp(wantedBytes, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    chunks.add(ByteBufAllocator.DEFAULT.directBuffer(size, size));
  }

  void sendOn(Connection connection) {
    Channel channel = connection.channel();
    if (borrowed != null) {
      int sent = connection.encrypted() ? 0 : Sockets.send(channel, borrowed);
      account(-sent);
      keepFrom(borrowed, sent);
    }
    if (chunkBytes > 0) {
      for (ByteBuf chunk : chunks) {
        int bytes = chunk.readableBytes();
        var _ = channel.write(chunk).addListener(_ -> account(-bytes));
      }
      chunks.clear();
      chunkBytes = 0;
      channel.flush();
    }
  }

  /** Prepares the frames to wait beyond this turn. */
  void keep() {
    if (borrowed != null) {
      keepFrom(borrowed, 0);
    }
  }

  private void keepFrom(NativeBuffer from, int offset) {
    ByteBuffer buffer = from.bytes();
    if (offset < buffer.position()) {
      chunkBytes = buffer.position() - offset;
      addChunk(chunkBytes);
      chunks.getLast().writeBytes(buffer.flip().position(offset));
    }
    network.buffers().giveBack(from);
    borrowed = null;
  }

  void dropUnsent() {
    keep();
    chunks.forEach(ByteBuf::release);
    chunks.clear();
    account(-chunkBytes);
    chunkBytes = 0;
  }

  private void account(int bytes) {
    queuedBytes += bytes;
    network.account(bytes);
  }
}
