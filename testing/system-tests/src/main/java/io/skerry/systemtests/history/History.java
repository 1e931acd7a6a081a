package io.skerry.systemtests.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** The events of one run. Any thread may add to it. */
public final class History {
  private final long originNanos = System.nanoTime();
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();

  /** Returns microseconds since the history began. */
  public long now() {
    return (System.nanoTime() - originNanos) / 1000;
  }

  public void add(Event event) {
    events.add(event);
  }

  /** Returns the events of one type, in the order of their starts. */
  public <T extends Event> List<T> all(Class<T> type) {
    return events.stream()
        .filter(type::isInstance)
        .map(type::cast)
        .sorted(Comparator.comparingLong(Event::start))
        .toList();
  }

  /** Writes one JSON line an event, for people to study after a failure. */
  public void save(Path file) throws IOException {
    Stream<String> lines = all(Event.class).stream().map(JsonMapper.shared()::writeValueAsString);
    Files.write(file, lines.toList());
  }
}
