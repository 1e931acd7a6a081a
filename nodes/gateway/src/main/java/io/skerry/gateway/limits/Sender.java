package io.skerry.gateway.limits;

import io.skerry.gateway.WriteListener;
import java.time.Duration;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Whoever waits for a write that a token sent. Exactly one of its three endings is called. */
public interface Sender extends WriteListener {
  /** The token's name. */
  String token();

  /** The address that the write came from. */
  String host();

  /** What it will be told was left out, if the rest is stored. */
  default LeftOut leftOut() {
    return LeftOut.NOTHING;
  }

  /** Nothing was stored, and the write would be within the limit after a wait. */
  void onOverLimit(String cause, Duration wait);

  /**
   * The points at some places, of so many in its rows, will not be stored, and are not to be sent
   * again. Returns who waits for the rest, or null if the write has now ended, as its sender wants
   * all of it stored or nothing.
   */
  @Nullable Sender withoutPoints(BitSet places, int total, String cause);
}
