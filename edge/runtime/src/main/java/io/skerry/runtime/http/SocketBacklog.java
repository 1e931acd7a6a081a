package io.skerry.runtime.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.skerry.runtime.Sockets;
import java.util.ArrayDeque;

/**
 * Knows how old the bytes can be that gathered in a socket while it was not read. They count from
 * when reading stopped, or from the last look at the socket that did not find them there. It comes
 * first in the pipeline, and belongs to the channel's event loop, which must not change while a
 * backlog {@link #exists} and is being read.
 */
final class SocketBacklog extends ChannelInboundHandlerAdapter {
  /** All but the connection's first so many bytes came after this time. */
  private record Look(long nanos, long bytesReceived) {}

  private final Channel channel;
  private final ArrayDeque<Look> looks = new ArrayDeque<>(0);
  private long bytesRead;
  private boolean exists;
  private long sinceNanos;
  private long reads;

  SocketBacklog(Channel channel) {
    this.channel = channel;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    while (!looks.isEmpty() && looks.element().bytesReceived <= bytesRead) {
      sinceNanos = looks.remove().nanos;
    }
    bytesRead += ((ByteBuf) bytes).readableBytes();
    context.fireChannelRead(bytes);
  }

  boolean exists() {
    return exists;
  }

  /** The longest that bytes which are read now can have been left waiting. */
  long ageNanos() {
    return exists ? System.nanoTime() - sinceNanos : 0;
  }

  void stopReading() {
    channel.config().setAutoRead(false);
    if (!exists) {
      exists = true;
      countFromNow();
    }
  }

  void resumeReading() {
    if (exists) {
      look();
    }
    channel.config().setAutoRead(true);
    endIfNothingComes();
  }

  /** A read that did not fill its buffer has emptied the socket. */
  @SuppressWarnings("deprecation") // Netty has no other way to the sizes of the last read.
  void onReadComplete() {
    if (!exists) {
      return;
    }
    reads++;
    var read = channel.unsafe().recvBufAllocHandle();
    if (read.lastBytesRead() < read.attemptedBytesRead()) {
      countFromNow();
    } else {
      look();
    }
    endIfNothingComes();
  }

  private void countFromNow() {
    sinceNanos = System.nanoTime();
    looks.clear();
  }

  private void look() {
    long nowNanos = System.nanoTime();
    long received = Sockets.bytesReceived(channel);
    if (received >= bytesRead) {
      looks.add(new Look(nowNanos, received));
    }
  }

  /** A task that a task schedules runs only after the loop's next poll. */
  private void endIfNothingComes() {
    if (exists && channel.config().isAutoRead()) {
      long readsBefore = reads;
      Runnable end =
          () -> {
            if (reads == readsBefore && channel.config().isAutoRead()) {
              exists = false;
            }
          };
      channel
          .eventLoop()
          .execute(
              () -> {
                var _ = channel.eventLoop().schedule(end, 1, NANOSECONDS);
              });
    }
  }
}
