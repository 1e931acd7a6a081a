package io.skerry.control;

import java.util.function.Consumer;

/** Whoever sent a gateway an operator's request. */
public interface Requester {
  /** One in the gateway's own process, who never gives up. */
  Requester PATIENT = onResult -> onResult.accept(true);

  /** Says, on any thread, whether it was waiting for its answer at some moment after this call. */
  void checkWaiting(Consumer<Boolean> onResult);
}
