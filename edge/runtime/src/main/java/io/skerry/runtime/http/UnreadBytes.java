package io.skerry.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.skerry.runtime.Sockets;
import java.util.ArrayDeque;

/**
 * Knows the earliest that a socket's next bytes can have arrived: the last time at which they were
 * seen not to be there. That is when the kernel made the connection, when a poll or a read left the
 * socket empty, or when the kernel had received fewer. Why they then waited does not matter. It
 * comes first in the pipeline, and belongs to the channel's event loop.
 */
final class UnreadBytes extends ChannelInboundHandlerAdapter {
  /** All but the connection's first so many bytes came after this time. */
  private record Look(long nanos, long bytesReceived) {}

  private final Channel channel;
  private final ArrayDeque<Look> looks = new ArrayDeque<>(0);
  private LastPoll lastPoll;
  private long bytesRead;
  private long sinceNanos;
  private boolean emptied;

  /** When the socket was last read, or began to be polled. */
  private long activeNanos;

  UnreadBytes(Channel channel) {
    this.channel = channel;
    lastPoll = LastPoll.of(channel.eventLoop());
    activeNanos = System.nanoTime();
    sinceNanos = activeNanos - Sockets.ageNanos(channel);
  }

  /** The earliest that the bytes which are being read can have arrived. */
  long sinceNanos() {
    return sinceNanos;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    noteActivity();
    while (!looks.isEmpty() && looks.element().bytesReceived <= bytesRead) {
      sinceNanos = looks.remove().nanos;
    }
    bytesRead += ((ByteBuf) bytes).readableBytes();
    context.fireChannelRead(bytes);
  }

  /** A read that did not fill its buffer has emptied the socket. */
  @Override
  @SuppressWarnings("deprecation") // Netty has no other way to the sizes of the last read.
  public void channelReadComplete(ChannelHandlerContext context) {
    var read = channel.unsafe().recvBufAllocHandle();
    emptied = read.lastBytesRead() < read.attemptedBytesRead();
    if (emptied) {
      // The present time will not do: a pause may have followed the read.
      wasEmptyAfter(lastPoll.nanos());
    } else {
      look();
    }
    context.fireChannelReadComplete();
  }

  void stopReading() {
    noteActivity();
    channel.config().setAutoRead(false);
  }

  /** The channel may have moved to another loop since reading stopped. */
  void resumeReading() {
    if (!channel.config().isAutoRead()) {
      lastPoll = LastPoll.of(channel.eventLoop());
      noteActivity();
      look();
      channel.config().setAutoRead(true);
    }
  }

  /** A poll that led to no read found the socket empty. */
  private void noteActivity() {
    if (channel.config().isAutoRead() && (emptied || lastPoll.nanos() - activeNanos > 0)) {
      wasEmptyAfter(lastPoll.nanos());
    }
    emptied = false;
    activeNanos = System.nanoTime();
  }

  private void wasEmptyAfter(long nanos) {
    sinceNanos += Math.max(0, nanos - sinceNanos);
    while (!looks.isEmpty() && looks.element().nanos - sinceNanos <= 0) {
      looks.remove();
    }
  }

  private void look() {
    long nowNanos = System.nanoTime();
    long received = Sockets.bytesReceived(channel);
    if (received >= bytesRead) {
      looks.add(new Look(nowNanos, received));
    }
  }
}
