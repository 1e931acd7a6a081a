package io.skerry.gateway.limits;

import io.skerry.gateway.WriteListener;
import java.time.Duration;

/** Whoever waits for a write that a token sent. Exactly one of its three endings is called. */
public interface Sender extends WriteListener {
  /** The token's name. */
  String token();

  /** The address that the write came from. */
  String host();

  /** Nothing was stored, and the write would be within the limit after a wait. */
  void onOverLimit(String cause, Duration wait);

  /** Nothing was stored, and no wait would help. */
  void onTooLarge(String cause);
}
