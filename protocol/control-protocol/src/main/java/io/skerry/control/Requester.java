package io.skerry.control;

import java.util.function.Consumer;

/**
 * Whoever sent a gateway an operator's request.
 *
 * @param name for the audit
 */
public record Requester(String name, Presence presence) {
  /** One in the gateway's own process, who never gives up. */
  public static final Requester PATIENT =
      new Requester("gateway", onResult -> onResult.accept(true));

  /** A way to look at the requester. */
  public interface Presence {
    /**
     * Says, on any thread, whether it was waiting for its answer at some moment after this call.
     */
    void check(Consumer<Boolean> onResult);
  }
}
