package io.skerry.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one request's body in a pooled array. Room follows the bytes that really arrived, so
 * announcing a large body costs a client's neighbours nothing.
 */
final class BodyBuffer {
  static final String NO_ROOM = "too many request bodies are arriving at once";

  private static final int GROWTH = 4;
  private static final HttpExchange.Body EMPTY = new HttpExchange.Body(new byte[0], 0, 0);

  private final BodyBudget budget;
  private final int limitBytes;
  private final EventLoop loop;
  private final Runnable shed;
  private final long startedNanos = System.nanoTime();
  private @Nullable ByteBuf bytes;
  private boolean bulk;

  /**
   * Starts empty.
   *
   * @param limitBytes the announced length, or else the route's limit
   * @param shed refuses the request and releases this body; run on the connection's loop
   */
  BodyBuffer(BodyBudget budget, int limitBytes, EventLoop loop, Runnable shed) {
    this.loop = loop;
    this.budget = budget;
    this.limitBytes = limitBytes;
    this.shed = shed;
  }

  /** Copies a part in, or throws the refusal. */
  void append(ByteBuf part) {
    if (!part.isReadable()) {
      return;
    }
    long needed = (long) part.readableBytes() + (bytes == null ? 0 : bytes.readableBytes());
    if (needed > limitBytes) {
      throw tooLarge(limitBytes);
    }
    if (bytes == null || needed > bytes.capacity()) {
      int capacity =
          (int) Math.min(limitBytes, budget.tight() ? needed + needed / 4 : needed * GROWTH);
      if (!budget.reserve(this, capacity - (bytes == null ? 0 : bytes.capacity()))) {
        throw new HttpException(503, NO_ROOM);
      }
      bytes =
          bytes == null
              ? PooledByteBufAllocator.DEFAULT.heapBuffer(capacity)
              : bytes.capacity(capacity);
    }
    bytes.writeBytes(part);
  }

  static HttpException tooLarge(int limitBytes) {
    // InfluxDB's Java client for 1.x repeats a request unless it finds such opening words.
    return new HttpException(
        413, "unable to parse the request: the body is over the limit of " + limitBytes + " bytes");
  }

  HttpExchange.Body view() {
    return bytes == null
        ? EMPTY
        : new HttpExchange.Body(bytes.array(), bytes.arrayOffset(), bytes.readableBytes());
  }

  void shedIfStartedBefore(long nanos) {
    if (startedNanos - nanos < 0) {
      loop.execute(shed);
    }
  }

  /**
   * Gives up its memory at once, if it is on the caller's thread and further from its end than the
   * other. The body nearest its end never yields, so some request always completes.
   */
  void yieldTo(BodyBuffer other) {
    if (loop.inEventLoop() && missingBytes() > other.missingBytes()) {
      shed.run();
    }
  }

  void markBulk() {
    bulk = true;
  }

  boolean isBulk() {
    return bulk;
  }

  int missingBytes() {
    return limitBytes - (bytes == null ? 0 : bytes.readableBytes());
  }

  void release() {
    if (bytes != null) {
      budget.release(this, bytes.capacity());
      bytes.release();
      bytes = null;
    }
  }
}
