package io.skerry.api.read;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Gives turns to the large queries that have crowded each other out of a gateway's memory. Each
 * lets go of what it holds, and begins again once it is the oldest. Other queries then leave it
 * room, so one finishes where all would otherwise grow together and fail together.
 */
final class MemoryTurns {
  /** The part of a query that comes before its answer is sent, and so may run again. */
  @FunctionalInterface
  interface Attempt<T> {
    T run() throws IOException;
  }

  /** Each holds one of the gateway's threads. */
  private static final int QUEUED_MAX = 256;

  private static final long POLL_MILLIS = 50;

  private final QueryMemory memory;
  private final UnreadAnswers unread;
  private final Deque<QueryBudget> queue = new ArrayDeque<>();

  MemoryTurns(QueryMemory memory, UnreadAnswers unread) {
    this.unread = unread;
    this.memory = memory;
  }

  <T> T run(Request request, Attempt<T> attempt) throws IOException {
    QueryBudget budget = request.budget();
    boolean queued = false;
    budget.setGivesWay(true);
    try {
      while (true) {
        try {
          return attempt.run();
        } catch (QueryException failure) {
          long refusedBytes = budget.takeRefusedBytes();
          if (refusedBytes == 0) {
            throw failure;
          } else if (!queued && refusedBytes <= memory.smallQueryBytes()) {
            // A small query's client is better off asking again than waiting behind large ones.
            if (!unread.breakOffFor(budget, refusedBytes)) {
              throw failure;
            }
            budget.release(budget.reservedBytes());
            continue;
          }
          budget.release(budget.reservedBytes());
          budget.setGivesWay(false);
          queued = true;
          // Doubling keeps the attempts few while slow clients' answers hold the memory.
          awaitTurn(request, Math.min(2 * refusedBytes, memory.queryBytesMax()));
        }
      }
    } finally {
      if (queued) {
        leave(budget);
      }
    }
  }

  private synchronized void awaitTurn(Request request, long roomBytes) throws IOException {
    QueryBudget budget = request.budget();
    if (!queue.contains(budget)) {
      if (queue.size() >= QUEUED_MAX) {
        throw new QueryException(
            QueryException.Kind.UNAVAILABLE,
            "the gateway is overloaded: " + QUEUED_MAX + " large queries wait for its memory");
      }
      queue.addLast(budget);
      memory.favour(queue.getFirst());
    }
    try {
      while (!budget.equals(queue.getFirst()) || !memory.hasRoomFor(roomBytes)) {
        request.noteQueued();
        budget.check();
        if (!budget.equals(queue.getFirst()) || !freesRoomForRules(roomBytes)) {
          wait(POLL_MILLIS);
        }
      }
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw new IOException(stopping);
    }
  }

  /** A rule that waits anywhere in the queue needs the first to get its turn. */
  private boolean freesRoomForRules(long roomBytes) {
    return queue.stream()
        .filter(unread::isUrgent)
        .findFirst()
        .filter(rule -> unread.breakOffForTurn(rule, roomBytes, memory))
        .isPresent();
  }

  private synchronized void leave(QueryBudget budget) {
    queue.remove(budget);
    memory.favour(queue.peekFirst());
    notifyAll();
  }
}
