package io.skerry.query.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins the chunks of several senders into one stream, in which no series is interrupted. Chunks
 * pass in order of arrival, except that one which ends inside a series keeps the turn for its
 * sender. A sender must not make more while it {@link #isWaiting waits}, which bounds the queue.
 *
 * @param <S> a sender: a worker on a storage node, or a node's scan on a gateway
 */
public final class Turns<S> {
  private record Waiting<S>(S sender, boolean keepsTurn, Runnable pass) {}

  private final List<Waiting<S>> waiting = new ArrayList<>();
  private @Nullable S holder;

  /** Runs {@code pass} in the sender's turn, which may be now. It may then let others pass too. */
  public void add(S sender, boolean keepsTurn, Runnable pass) {
    waiting.add(new Waiting<>(sender, keepsTurn, pass));
    for (Waiting<S> next = takeNext(); next != null; next = takeNext()) {
      holder = next.keepsTurn ? next.sender : null;
      next.pass.run();
    }
  }

  public boolean isWaiting(S sender) {
    return waiting.stream().anyMatch(one -> one.sender.equals(sender));
  }

  /** Whether the others must wait until this sender has ended its series. */
  public boolean isHeldBy(S sender) {
    return sender.equals(holder);
  }

  /** Forgets the chunks of a sender that is not inside a series. */
  public void drop(S sender) {
    waiting.removeIf(one -> one.sender.equals(sender));
  }

  /** Forgets every chunk. */
  public void clear() {
    waiting.clear();
    holder = null;
  }

  private @Nullable Waiting<S> takeNext() {
    for (int index = 0; index < waiting.size(); index++) {
      if (holder == null || holder.equals(waiting.get(index).sender)) {
        return waiting.remove(index);
      }
    }
    return null;
  }
}
