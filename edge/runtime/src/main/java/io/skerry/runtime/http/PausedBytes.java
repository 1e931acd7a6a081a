package io.skerry.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.skerry.base.env.Standstills;
import io.skerry.runtime.Sockets;
import java.util.ArrayDeque;

/**
 * Knows which of one socket's bytes can have waited through a pause. {@link CatchUp} sees to one
 * read of each socket, and that may leave some behind. Belongs to the channel's event loop.
 */
final class PausedBytes extends ChannelInboundHandlerAdapter {
  /** The connection's first so many bytes were there when the server had only reached this time. */
  private record Mark(long reachedNanos, long bytesReceived) {}

  private final Channel channel;
  private final CatchUp catchUp;
  private final ArrayDeque<Mark> marks = new ArrayDeque<>(0);
  private long bytesRead;
  private long unreadSinceNanos;

  PausedBytes(Channel channel, CatchUp catchUp) {
    this.channel = channel;
    this.catchUp = catchUp;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    long reachedNanos = catchUp.reachedNanos();
    mark(reachedNanos);
    while (!marks.isEmpty() && marks.element().bytesReceived <= bytesRead) {
      marks.remove();
    }
    unreadSinceNanos = marks.isEmpty() ? reachedNanos : marks.element().reachedNanos;
    bytesRead += ((ByteBuf) bytes).readableBytes();
    context.fireChannelRead(bytes);
  }

  /** The bytes that were last read waited through no pause that ended before this time. */
  long unreadSinceNanos() {
    return unreadSinceNanos;
  }

  /** Has what is in the socket now count from then, if a pause can have come in between. */
  void mark(long reachedNanos) {
    if (System.nanoTime() - reachedNanos > Standstills.PAUSE_NANOS) {
      long received = Sockets.bytesReceived(channel);
      if (received > (marks.isEmpty() ? bytesRead : marks.getLast().bytesReceived)) {
        marks.add(new Mark(reachedNanos, received));
      }
    }
  }
}
