package io.skerry.lsm.scan;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What a table's index says of a selection.
 *
 * @param candidates the only keys that it may select, if they are few
 */
public record KeyChoice(KeyTable table, @Nullable BitSet candidates) {
  public boolean isNarrow() {
    return candidates != null;
  }
}
