package io.skerry.sim.history;

import java.util.List;

/**
 * A read that ended in an error.
 *
 * @param parts for each region that it asked for, the points that it had passed on by then
 */
public record FailedRead(List<Read> parts, String reason) {
  /** Whether it was an export that lost its storage node in the middle of a region. */
  public boolean cutShort() {
    return reason.contains(" was cut short");
  }

  @Override
  public String toString() {
    return parts.getFirst() + " failed: " + reason;
  }
}
