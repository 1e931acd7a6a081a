package io.skerry.api.read;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that a stream has taken from a stopping storage node before its client wants them.
 * They wait in a temporary file, which goes once all have been taken back. Thread-safe.
 */
final class Surplus implements AutoCloseable {
  private final QueryMemory disk;
  private @Nullable Spool spool;
  private int held;
  private boolean closed;

  Surplus(QueryMemory disk) {
    this.disk = disk;
  }

  /** Returns what to give to {@link #takeBack}, or nothing if there is no room. */
  synchronized Optional<Supplier<Slice>> setAside(Slice chunk) {
    if (closed) {
      return Optional.empty();
    } else if (spool == null) {
      spool = new Spool(disk.newBudget());
    }
    try {
      Supplier<Slice> kept = spool.keep(chunk);
      held++;
      return Optional.of(kept);
    } catch (QueryException noRoom) {
      return Optional.empty();
    }
  }

  synchronized Slice takeBack(Supplier<Slice> kept) throws IOException {
    Slice chunk = kept.get();
    if (--held == 0) {
      dropFile();
    }
    return chunk;
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    dropFile();
  }

  private void dropFile() throws IOException {
    if (spool != null) {
      spool.close();
      spool = null;
    }
  }
}
