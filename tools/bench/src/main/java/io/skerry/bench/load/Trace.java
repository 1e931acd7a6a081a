package io.skerry.bench.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The wait of every request by the wall clock, to set beside faults and the store's own logs. It is
 * held in memory until a phase ends, so that a slow disk cannot hold up a writer.
 */
public final class Trace {
  private record Request(long endMillis, long waitMicros) {}

  private final Collection<Request> requests = new ConcurrentLinkedQueue<>();
  private final Path file;

  Trace(Path file) {
    this.file = file;
  }

  void add(long waitMicros) {
    requests.add(new Request(System.currentTimeMillis(), waitMicros));
  }

  /** Writes a line for each request: its end in Unix milliseconds, and its wait in microseconds. */
  public void save() throws IOException {
    Files.write(file, requests.stream().map(r -> r.endMillis + "," + r.waitMicros).toList());
  }
}
