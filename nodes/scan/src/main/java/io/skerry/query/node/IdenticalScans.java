package io.skerry.query.node;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Metrics;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadMessage;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Has a scan wait while an identical one fills the result cache. It then takes snapshots of its
 * own, so it lacks no write that came meanwhile. Used on the loop.
 */
final class IdenticalScans {
  /** Nobody waits for a scan that queues in another token's or rank's turn. */
  private record Key(Slice task, int regionsHash, ReadClient.Rank rank, String token) {
    // A record's own go through method handles, which are slow until a node has optimized them.
    @Override
    public int hashCode() {
      return task.hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key
          && task.equals(key.task)
          && regionsHash == key.regionsHash
          && rank == key.rank
          && token.equals(key.token);
    }
  }

  /** The first runs, and the others wait. */
  private record Line(Key key, SequencedSet<ScanRun> runs) {}

  private final Map<Key, Line> byKey = new HashMap<>();
  private final Map<ScanRun, Line> byRun = new HashMap<>();
  private final Metrics.Counter joined;

  IdenticalScans(Metrics metrics) {
    joined =
        metrics.counter(
            "skerry_storage_scans_joined_total", "Scans that waited for an identical one");
  }

  /** Begins a run, now or once the one before it has done the work. */
  void begin(ScanRun run, ReadMessage.Open open) {
    var key =
        new Key(
            open.task(),
            Arrays.hashCode(open.regions()),
            run.client().rank(),
            run.client().token());
    Line line = byKey.computeIfAbsent(key, fresh -> new Line(fresh, new LinkedHashSet<>()));
    line.runs.add(run);
    byRun.put(run, line);
    if (line.runs.size() == 1) {
      run.begin();
    } else {
      joined.increment();
      run.sayWorking();
    }
  }

  /** The run that one waits for, or else itself. */
  ScanRun workingFor(ScanRun run) {
    Line line = byRun.get(run);
    return line == null ? run : line.runs.getFirst();
  }

  /** Those that wait for a run. */
  List<ScanRun> behind(ScanRun run) {
    Line line = byRun.get(run);
    return line != null && line.runs.size() > 1 && line.runs.getFirst().equals(run)
        ? line.runs.stream().skip(1).toList()
        : List.of();
  }

  /** Begins those that wait for a run, which has finished, failed, or waits for its gateway. */
  void release(ScanRun run) {
    Line line = byRun.get(run);
    if (line != null && line.runs.getFirst().equals(run)) {
      byKey.remove(line.key);
      byRun.remove(line.runs.removeFirst());
      for (ScanRun waiting : line.runs) {
        byRun.remove(waiting);
      }
      line.runs.forEach(ScanRun::begin);
    }
  }

  /** If the run was cancelled while others waited for it, the next takes its place. */
  void onEnded(ScanRun run) {
    Line line = byRun.remove(run);
    if (line == null) {
      return;
    }
    boolean wasFirst = line.runs.getFirst().equals(run);
    line.runs.remove(run);
    if (line.runs.isEmpty()) {
      byKey.remove(line.key);
    } else if (wasFirst) {
      line.runs.getFirst().begin();
    }
  }
}
