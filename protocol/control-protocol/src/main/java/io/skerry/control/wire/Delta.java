package io.skerry.control.wire;

import java.util.List;

/**
 * The current value of every fact that changed after version {@code base} of a {@link Feed}. With
 * base 0 it is the whole feed, and whatever it lacks is blank.
 */
public record Delta(long base, long version, List<Fact> facts) {
  /** Whether this brings a receiver that has version {@code have} forward without a gap. */
  public boolean follows(long have) {
    return base <= have && have < version;
  }
}
