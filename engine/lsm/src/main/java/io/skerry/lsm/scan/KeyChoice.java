package io.skerry.lsm.scan;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What a table's index says of a selection.
 *
 * @param candidates the only keys that it may select, if they are few
 * @param rejected the only keys that it does not select, if they are few and known
 */
public record KeyChoice(KeyTable table, @Nullable BitSet candidates, @Nullable BitSet rejected) {
  public boolean isNarrow() {
    return candidates != null;
  }
}
