package io.skerry.gateway;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The writes of one tick, with an entry for each run that chains it to its part's next run. */
final class Cut {
  /** Ends a chain. Entry 0 follows no other, so it can stand for none. */
  static final int END = 0;

  private static final int WRITE = 0;
  private static final int RUN = 1;
  private static final int NEXT = 2;
  private static final int ENTRY_INTS = 3;

  final long nanos;

  /** A write is cleared once it ends, so that a stuck part keeps only its own writes alive. */
  private final @Nullable Write[] writes;

  private final int[] entries;
  private int size;

  Cut(List<Write> admitted, long nanos) {
    this.nanos = nanos;
    writes = admitted.toArray(new Write[0]);
    int runs = 0;
    for (Write write : admitted) {
      runs += write.rows.runs();
    }
    entries = new int[ENTRY_INTS * runs];
  }

  /** Returns the new entry. */
  int add(int writeIndex, int run) {
    int entry = size;
    entries[entry + WRITE] = writeIndex;
    entries[entry + RUN] = run;
    size += ENTRY_INTS;
    return entry;
  }

  void link(int entry, int next) {
    entries[entry + NEXT] = next;
  }

  int next(int entry) {
    return entries[entry + NEXT];
  }

  Write write(int entry) {
    return Objects.requireNonNull(writes[entries[entry + WRITE]]);
  }

  int run(int entry) {
    return entries[entry + RUN];
  }

  void forgetWrite(int entry) {
    writes[entries[entry + WRITE]] = null;
  }
}
