package io.skerry.bench.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The wait of every request by the wall clock, to set beside faults and the store's own logs.
 * Writers only queue their lines, so that a slow disk cannot hold one up.
 */
public final class Trace {
  private final Queue<String> unsaved = new ConcurrentLinkedQueue<>();
  private final Path file;

  Trace(Path file) throws IOException {
    this.file = Files.write(file, List.of());
  }

  void add(long waitMicros, int refusals, int failures) {
    unsaved.add(System.currentTimeMillis() + "," + waitMicros + "," + refusals + "," + failures);
  }

  /**
   * Appends a line for each request that ended since the last call: its end in Unix milliseconds,
   * its wait in microseconds, how often it got 503, and how often it failed in another way.
   */
  public void save() throws IOException {
    List<String> lines = new ArrayList<>();
    for (String line = unsaved.poll(); line != null; line = unsaved.poll()) {
      lines.add(line);
    }
    Files.write(file, lines, StandardOpenOption.APPEND);
  }
}
