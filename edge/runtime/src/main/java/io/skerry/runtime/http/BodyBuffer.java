package io.skerry.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one request's body in a pooled array. Room follows the bytes that really arrived, so
 * announcing a large body costs a client's neighbours nothing.
 */
final class BodyBuffer extends BodyShare {
  static final String NO_ROOM = "too many request bodies are arriving at once";

  private static final int GROWTH = 4;
  private static final HttpExchange.Body EMPTY = new HttpExchange.Body(new byte[0], 0, 0);

  /** A body advances with each such part of its length, or of what it has if that is unknown. */
  private static final int ADVANCE_DIVISOR = 32;

  private final int limitBytes;
  private final boolean announced;
  private @Nullable ByteBuf bytes;
  private volatile int missingBytes;
  private volatile long advancedNanos = System.nanoTime();
  private volatile boolean bulk;
  private int advancedAtBytes;

  /**
   * Starts empty.
   *
   * @param limitBytes the length if it was {@code announced}, or else the route's limit
   * @param onEvicted refuses the request; run on any thread
   */
  BodyBuffer(BodyBudget budget, int limitBytes, boolean announced, Runnable onEvicted) {
    super(budget, onEvicted);
    this.limitBytes = limitBytes;
    this.announced = announced;
    missingBytes = limitBytes;
  }

  /** Copies a part in, or throws the refusal. */
  void append(ByteBuf part) {
    if (!part.isReadable()) {
      return;
    } else if (part.readableBytes() > missingBytes) {
      throw tooLarge(limitBytes);
    }
    int needed = limitBytes - missingBytes + part.readableBytes();
    missingBytes = limitBytes - needed;
    if (needed - advancedAtBytes >= (announced ? limitBytes : needed) / ADVANCE_DIVISOR) {
      advancedAtBytes = needed;
      advancedNanos = System.nanoTime();
    }
    int held = heldBytes();
    if (needed > held) {
      long wanted = budget.tight() ? needed + needed / 4L : (long) needed * GROWTH;
      if (isEvicted() || !budget.reserve(this, (int) Math.min(limitBytes, wanted) - held)) {
        throw new HttpException(503, NO_ROOM);
      }
    }
    write(part);
  }

  private synchronized void write(ByteBuf part) {
    if (isEvicted()) {
      throw new HttpException(503, NO_ROOM);
    }
    bytes =
        bytes == null
            ? PooledByteBufAllocator.DEFAULT.heapBuffer(heldBytes())
            : bytes.capacity(heldBytes());
    bytes.writeBytes(part);
  }

  static HttpException tooLarge(int limitBytes) {
    // InfluxDB's Java client for 1.x repeats a request unless it finds such opening words.
    return new HttpException(
        413, "unable to parse the request: the body is over the limit of " + limitBytes + " bytes");
  }

  /** Takes the last part, and returns the whole body for one handler, or throws the refusal. */
  HttpExchange.Body end(ByteBuf last) {
    if (missingBytes == limitBytes && last.readableBytes() <= limitBytes) {
      return WholeBody.of(last);
    }
    append(last);
    if (!setInUse(true)) {
      throw new HttpException(503, NO_ROOM);
    }
    return view();
  }

  /** Asks a question of what has arrived. False if it has been evicted. */
  synchronized boolean startsWith(Predicate<HttpExchange.Body> test) {
    return bytes != null && test.test(view());
  }

  int limitBytes() {
    return limitBytes;
  }

  private synchronized HttpExchange.Body view() {
    return bytes == null
        ? EMPTY
        : new HttpExchange.Body(bytes.array(), bytes.arrayOffset(), bytes.readableBytes());
  }

  void markBulk() {
    bulk = true;
  }

  @Override
  boolean isBulk() {
    return bulk;
  }

  @Override
  int missingBytes() {
    return missingBytes;
  }

  @Override
  long advancedNanos() {
    return advancedNanos;
  }

  @Override
  void free() {
    if (bytes != null) {
      bytes.release();
      bytes = null;
    }
  }
}
