package io.skerry.storage.services;

import io.skerry.base.env.RetriedJob;
import java.time.Duration;

/** The pauses of a {@link RetriedJob}, for steps that must hear of their results come what may. */
public final class Backoff {
  private int failuresInARow;

  public Duration next() {
    return RetriedJob.pauseAfter(++failuresInARow);
  }

  /** Whether the last attempt failed, so that a lasting fault is logged once. */
  public boolean failing() {
    return failuresInARow > 0;
  }

  public void reset() {
    failuresInARow = 0;
  }
}
