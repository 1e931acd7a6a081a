package io.skerry.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.skerry.base.bytes.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A streamed answer with back pressure, for one thread that is not an I/O thread. Writes block
 * while the client lags, and throw once it has left or has read nothing for too long.
 *
 * <p>Only {@link #finish} makes the answer look complete. {@link #close} without it breaks the
 * connection, so an exception inside try-with-resources can never pass for a short result.
 */
public final class ResponseStream extends OutputStream {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int LARGE_CHUNK_BYTES = 2 * CHUNK_BYTES;
  private static final int CHUNKS_IN_FLIGHT = 2;

  private final Channel channel;
  private final Duration patience;
  private final Runnable end;
  private final ArrayDeque<ChannelFuture> inFlight = new ArrayDeque<>();
  private final ByteWriter unsent = new ByteWriter();
  private @Nullable GZIPOutputStream gzip;
  private boolean over;

  /** Completes with whether the client took the chunk. Null unless the writer is waiting. */
  private volatile @Nullable CompletableFuture<Boolean> taken;

  /** While it waits: when it would have begun to, had all its waits been one. */
  private volatile long waitingSinceNanos;

  private long waitedNanos;
  private final AtomicLong sentBytes = new AtomicLong();

  ResponseStream(Channel channel, Duration patience, Runnable end) {
    this.channel = channel;
    this.patience = patience;
    this.end = end;
  }

  /** Compresses all that is written. Call it before the first write. */
  void compress() {
    try {
      gzip =
          GzipAnswers.open(
              new OutputStream() {
                @Override
                public void write(int value) throws IOException {
                  write(new byte[] {(byte) value}, 0, 1);
                }

                @Override
                public void write(byte[] bytes, int offset, int count) throws IOException {
                  sendChunk(bytes, offset, count);
                }
              });
    } catch (IOException clientLeft) {
      // The first write will say so.
      close();
    }
  }

  @Override
  public void write(int value) throws IOException {
    unsent.writeByte(value);
    flushIfFull();
  }

  @Override
  public void write(byte[] bytes, int offset, int count) throws IOException {
    Objects.checkFromIndexSize(offset, count, bytes.length);
    if (count < CHUNK_BYTES) {
      unsent.write(bytes, offset, count);
      flushIfFull();
      return;
    }
    flush();
    for (int done = 0; done < count; ) {
      int step = count - done < 2 * LARGE_CHUNK_BYTES ? count - done : LARGE_CHUNK_BYTES;
      send(bytes, offset + done, step);
      done += step;
    }
  }

  private void flushIfFull() throws IOException {
    if (unsent.size() >= CHUNK_BYTES) {
      flush();
    }
  }

  @Override
  public void flush() throws IOException {
    if (unsent.size() > 0) {
      send(unsent.array(), 0, unsent.size());
      unsent.reset();
    }
  }

  private void send(byte[] bytes, int offset, int count) throws IOException {
    if (gzip == null) {
      sendChunk(bytes, offset, count);
    } else {
      gzip.write(bytes, offset, count);
    }
  }

  /** Copies straight into a buffer that the socket can send, which spares its thread a copy. */
  private void sendChunk(byte[] bytes, int offset, int count) throws IOException {
    if (over || !channel.isActive()) {
      throw new IOException("the connection is closed");
    }
    ByteBuf content = channel.alloc().directBuffer(count).writeBytes(bytes, offset, count);
    sentBytes.addAndGet(count);
    inFlight.add(channel.writeAndFlush(new DefaultHttpContent(content)));
    if (inFlight.size() > CHUNKS_IN_FLIGHT) {
      await(inFlight.remove());
    }
  }

  /** Ends the answer as complete. */
  public void finish() throws IOException {
    flush();
    if (gzip != null) {
      gzip.close();
    }
    if (!over) {
      over = true;
      end.run();
    }
  }

  /** Breaks the connection unless the answer is finished. */
  @Override
  public void close() {
    if (!over) {
      over = true;
      var _ = channel.close();
    }
  }

  /** See {@link HttpExchange#waitForClient}. */
  Duration waitForClient() {
    return taken == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - waitingSinceNanos);
  }

  long sentBytes() {
    return sentBytes.get();
  }

  /** See {@link HttpExchange#stopWaitingForClient}. */
  boolean stopWaiting() {
    CompletableFuture<Boolean> awaited = taken;
    return awaited != null && awaited.complete(false);
  }

  private void await(ChannelFuture write) throws IOException {
    if (write.isSuccess()) {
      return;
    }
    var awaited = new CompletableFuture<Boolean>();
    var _ = write.addListener(_ -> awaited.complete(write.isSuccess()));
    waitingSinceNanos = System.nanoTime() - waitedNanos;
    taken = awaited;
    try {
      if (awaited.get(patience.toMillis(), TimeUnit.MILLISECONDS)) {
        return;
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    } catch (TimeoutException | ExecutionException tooSlow) {
      // It ends as for a client that left.
    } finally {
      taken = null;
      waitedNanos = System.nanoTime() - waitingSinceNanos;
    }
    close();
    throw new IOException("the client left or stopped reading", write.cause());
  }
}
