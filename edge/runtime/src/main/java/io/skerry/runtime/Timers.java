package io.skerry.runtime;

import io.skerry.base.env.Loop;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A loop's timers, in a binary heap. Netty's own are futures that pass through two queues, which
 * took a twentieth of a storage loop that wakes with cold caches: see journal/cold-loops.md.
 */
final class Timers {
  private static final int NOWHERE = -1;

  /** Of those with the same deadline, the one that was added first runs first. */
  private final class Entry implements Loop.Timer {
    final long dueNanos;
    final long order = added++;
    @Nullable Runnable task;
    int place = NOWHERE;

    Entry(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }

    boolean isBefore(Entry other) {
      return dueNanos == other.dueNanos ? order < other.order : dueNanos - other.dueNanos < 0;
    }

    @Override
    public void cancel() {
      if (place != NOWHERE) {
        remove(this);
      }
    }
  }

  private Entry[] heap = new Entry[16];
  private int size;
  private long added;

  Loop.Timer add(long dueNanos, Runnable task) {
    if (size == heap.length) {
      heap = Arrays.copyOf(heap, 2 * size);
    }
    Entry entry = new Entry(dueNanos, task);
    settle(entry, size++);
    return entry;
  }

  /** How long it is until the first is due; {@link Long#MAX_VALUE} if there is none. */
  long delayNanos(long nowNanos) {
    return size == 0 ? Long.MAX_VALUE : Math.max(0, heap[0].dueNanos - nowNanos);
  }

  /** Removes the first timer and returns its task, if it was due before this moment. */
  @Nullable Runnable takeDue(long nowNanos) {
    if (size == 0 || heap[0].dueNanos - nowNanos >= 0) {
      return null;
    }
    Runnable task = heap[0].task;
    remove(heap[0]);
    return task;
  }

  @SuppressWarnings("NullAway") // Places past the size are never read.
  private void remove(Entry entry) {
    Entry last = heap[--size];
    heap[size] = null;
    if (entry.place < size) {
      settle(last, entry.place);
    }
    entry.place = NOWHERE;
    entry.task = null;
  }

  /** Puts an entry in a free place, or as far above or below it as the order demands. */
  private void settle(Entry entry, int free) {
    int place = free;
    while (place > 0 && entry.isBefore(heap[(place - 1) / 2])) {
      place = move((place - 1) / 2, place);
    }
    for (int child = 2 * place + 1; child < size; child = 2 * place + 1) {
      int first = child + 1 < size && heap[child + 1].isBefore(heap[child]) ? child + 1 : child;
      if (!heap[first].isBefore(entry)) {
        break;
      }
      place = move(first, place);
    }
    heap[place] = entry;
    entry.place = place;
  }

  private int move(int from, int to) {
    heap[to] = heap[from];
    heap[to].place = to;
    return from;
  }
}
