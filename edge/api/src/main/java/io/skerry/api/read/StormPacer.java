package io.skerry.api.read;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Spreads out the starts of many like queries. Each costs a thread here and a glance on every node
 * before it can be queued there, so hundreds at once would hold up all other requests. Thread-safe.
 */
final class StormPacer {
  static final Duration PACE = Duration.ofMillis(10);

  /** This many like queries always run at once. */
  static final int UNPACED = 16;

  private static final int SHAPE_CHARS_MAX = 1000;

  /** The queries of one shape. */
  private static final class Line {
    final Deque<Runnable> waiting = new ArrayDeque<>();
    int running;
  }

  private final Map<Integer, Line> lines = new HashMap<>();
  private final Consumer<Runnable> afterPace;
  private boolean ticking;

  /** {@code afterPace} runs a task {@link #PACE} later. */
  StormPacer(Consumer<Runnable> afterPace) {
    this.afterPace = afterPace;
  }

  /** A number that is the same for texts that differ only in their numbers and quoted values. */
  static int shapeOf(String text) {
    int shape = 0;
    boolean quoted = false;
    for (int index = 0; index < Math.min(text.length(), SHAPE_CHARS_MAX); index++) {
      char next = text.charAt(index);
      quoted ^= next == '"';
      shape = quoted || Character.isDigit(next) ? shape : 31 * shape + next;
    }
    return shape;
  }

  /** Runs {@code start} now or soon. The query must then call {@link #end}. */
  void add(int shape, Runnable start) {
    synchronized (this) {
      Line line = lines.computeIfAbsent(shape, _ -> new Line());
      if (line.running >= UNPACED) {
        line.waiting.add(start);
        keepTicking();
        return;
      }
      line.running++;
    }
    start.run();
  }

  /** The next that waits takes the place, so quick queries are never held to the pace. */
  void end(int shape) {
    List<Runnable> due = new ArrayList<>();
    synchronized (this) {
      Line line = Objects.requireNonNull(lines.get(shape));
      line.running--;
      take(line, 1, due);
      if (line.running == 0) {
        lines.remove(shape);
      }
    }
    due.forEach(Runnable::run);
  }

  /** Starts all that wait, since only a running query can be queued or refused by a node. */
  void startAll() {
    startOfEachShape(Integer.MAX_VALUE);
  }

  private void keepTicking() {
    if (!ticking && lines.values().stream().anyMatch(line -> !line.waiting.isEmpty())) {
      ticking = true;
      afterPace.accept(this::tick);
    }
  }

  private void tick() {
    startOfEachShape(1);
    synchronized (this) {
      ticking = false;
      keepTicking();
    }
  }

  private void startOfEachShape(int count) {
    List<Runnable> due = new ArrayList<>();
    synchronized (this) {
      lines.values().forEach(line -> take(line, count, due));
    }
    due.forEach(Runnable::run);
  }

  private static void take(Line line, int count, List<Runnable> due) {
    for (int taken = 0; taken < count && !line.waiting.isEmpty(); taken++) {
      line.running++;
      due.add(line.waiting.remove());
    }
  }
}
