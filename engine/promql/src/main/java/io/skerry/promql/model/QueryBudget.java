package io.skerry.promql.model;

import io.skerry.series.ScanGuard;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One query's share of memory, and the flag that stops its work. Thread-safe. */
public final class QueryBudget implements ScanGuard, AutoCloseable {
  private static final String OUTGROWN =
      " MiB of memory: select fewer series, aggregate, or use a larger step";

  private final QueryMemory memory;
  private final @Nullable QueryBudget whole;

  /** Read without the lock, since another query asks while it holds its own. */
  private volatile long reservedBytes;

  private long peakBytes;
  private long refusedBytes;
  private boolean outgrown;
  private volatile boolean givesWay;
  private volatile boolean closed;
  private volatile BooleanSupplier makeRoom = () -> false;

  QueryBudget(QueryMemory memory, @Nullable QueryBudget whole) {
    this.memory = memory;
    this.whole = whole;
  }

  /** A part of this budget that can be closed early. It stops when this one does. */
  public QueryBudget newPart() {
    return new QueryBudget(memory, this);
  }

  public long bytesMax() {
    return memory.queryBytesMax();
  }

  public long reservedBytes() {
    return reservedBytes;
  }

  /** The most that it has held at once. */
  public synchronized long peakBytes() {
    return peakBytes;
  }

  /** Says whether it leaves room for the {@linkplain QueryMemory#favour favoured} query. */
  public void setGivesWay(boolean givesWay) {
    this.givesWay = givesWay;
  }

  /** The size that other queries have kept it from reaching since the last call, or else 0. */
  public synchronized long takeRefusedBytes() {
    long bytes = refusedBytes;
    refusedBytes = 0;
    return bytes;
  }

  /** Whether a query failed for asking more than one may have, on whichever node. */
  public static boolean wasOutgrown(QueryException failure) {
    return failure.getMessage().contains(OUTGROWN);
  }

  /** Whether it has asked for more than one query may have, since the last call. */
  public synchronized boolean takeOutgrown() {
    boolean was = outgrown;
    outgrown = false;
    return was;
  }

  @Override
  public void check() {
    if (closed) {
      throw new QueryException(QueryException.Kind.CANCELLED, "the query was cancelled");
    } else if (whole != null) {
      whole.check();
    }
  }

  /** Sets what is tried before memory is refused. It says whether it has released any. */
  public void whenShort(BooleanSupplier makeRoom) {
    this.makeRoom = makeRoom;
  }

  /** Accounts for memory about to be allocated, or throws. */
  @Override
  public void reserve(long bytes) {
    while (true) {
      try {
        take(bytes);
        return;
      } catch (QueryException refusal) {
        if (closed || !makeRoom.getAsBoolean()) {
          throw refusal;
        }
      }
    }
  }

  private synchronized void take(long bytes) {
    check();
    if (whole != null) {
      whole.reserve(bytes);
    } else if (reservedBytes + bytes > memory.queryBytesMax()) {
      outgrown = true;
      throw QueryException.execution(
          "the query needs more than its " + (memory.queryBytesMax() >> 20) + OUTGROWN);
    } else if (!memory.tryTake(bytes, reservedBytes + bytes, givesWay)) {
      refusedBytes = reservedBytes + bytes;
      throw new QueryException(
          QueryException.Kind.UNAVAILABLE, "other queries are using all the query memory");
    }
    reservedBytes += bytes;
    peakBytes = Math.max(peakBytes, reservedBytes);
  }

  @Override
  public synchronized void release(long bytes) {
    long released = Math.min(bytes, reservedBytes);
    reservedBytes -= released;
    if (whole != null) {
      whole.release(released);
    } else {
      memory.giveBack(released);
    }
  }

  /** A new array, accounted for. */
  public double[] doubles(long count) {
    reserve(16 + Double.BYTES * count);
    return new double[Math.toIntExact(count)];
  }

  /** Whether it was cancelled or closed. */
  public boolean isStopped() {
    return closed;
  }

  /** Stops whatever work remains. The memory stays counted until {@link #close}. */
  public void cancel() {
    closed = true;
  }

  /** Returns all the memory and stops whatever work remains. */
  @Override
  public synchronized void close() {
    closed = true;
    release(reservedBytes);
  }
}
