package io.skerry.control;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * Whoever sent a gateway an operator's request.
 *
 * @param name for the audit
 * @param held for how long the request may have lain unread
 * @param age how long ago it can have reached the gateway
 * @param greatestAge how long ago it can have been sent, if the network has held it up
 */
public record Requester(
    String name, Duration held, Duration age, Duration greatestAge, Presence presence) {
  /** One in the gateway's own process, who never gives up. */
  public static final Requester PATIENT =
      new Requester("gateway", onResult -> onResult.accept(true));

  /** One whose request has only just been sent. */
  public Requester(String name, Presence presence) {
    this(name, Duration.ZERO, Duration.ZERO, Duration.ZERO, presence);
  }

  /** The same, once its request has lain unread for this much longer. */
  public Requester heldFor(Duration time) {
    return new Requester(name, held.plus(time), age.plus(time), greatestAge, presence);
  }

  /** A way to look at the requester. */
  public interface Presence {
    /**
     * Says, on any thread, whether it was waiting for its answer at some moment after this call.
     */
    void check(Consumer<Boolean> onResult);
  }
}
