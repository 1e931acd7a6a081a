package io.skerry.gateway;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The writes of one tick, with an entry for each row that chains it to its part's next row. */
final class Cut {
  /** Ends a chain. Entry 0 follows no other, so it can stand for none. */
  static final int END = 0;

  private static final int WRITE = 0;
  private static final int ROW = 1;
  private static final int BODY = 2;
  private static final int NEXT = 3;
  private static final int ENTRY_INTS = 4;

  final long nanos;

  /** A write is cleared once it ends, so that a stuck part keeps only its own writes alive. */
  private final @Nullable Write[] writes;

  private final int[] entries;
  private int size;

  Cut(List<Write> admitted, long nanos) {
    this.nanos = nanos;
    writes = admitted.toArray(new Write[0]);
    int rows = 0;
    for (Write write : admitted) {
      rows += write.rows.count();
    }
    entries = new int[ENTRY_INTS * rows];
  }

  /** Returns the new entry. */
  int add(int writeIndex, int row, int bodyOffset) {
    int entry = size;
    entries[entry + WRITE] = writeIndex;
    entries[entry + ROW] = row;
    entries[entry + BODY] = bodyOffset;
    size += ENTRY_INTS;
    return entry;
  }

  void link(int entry, int next) {
    entries[entry + NEXT] = next;
  }

  int next(int entry) {
    return entries[entry + NEXT];
  }

  int writeIndex(int entry) {
    return entries[entry + WRITE];
  }

  Write write(int entry) {
    return Objects.requireNonNull(writes[writeIndex(entry)]);
  }

  int row(int entry) {
    return entries[entry + ROW];
  }

  int bodyOffset(int entry) {
    return entries[entry + BODY];
  }

  void forgetWrite(int entry) {
    writes[writeIndex(entry)] = null;
  }
}
