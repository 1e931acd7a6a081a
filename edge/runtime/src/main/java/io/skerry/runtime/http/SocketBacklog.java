package io.skerry.runtime.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;

/**
 * Knows how old the bytes can be that gathered in a socket while it was not read. They count from
 * when reading stopped, until the socket is next seen empty. It belongs to the channel's event
 * loop, which must not change while a backlog {@link #exists} and is being read.
 */
final class SocketBacklog {
  private final Channel channel;
  private boolean exists;
  private long sinceNanos;
  private long reads;

  SocketBacklog(Channel channel) {
    this.channel = channel;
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
      sinceNanos = System.nanoTime();
    }
  }

  void resumeReading() {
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
      sinceNanos = System.nanoTime();
    }
    endIfNothingComes();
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
