package io.skerry.lsm;

import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Lapses;
import java.util.List;

/** A cluster's {@link Lapses}, made ready for all the reads until they change. Thread-safe. */
public final class LapseIndex {
  public static final LapseIndex NONE = new LapseIndex(Lapses.NONE);

  private record Entry(int number, Cutoffs cutoffs) {}

  private final Lapses lapses;
  private final List<Entry> entries;

  public LapseIndex(Lapses lapses) {
    this.lapses = lapses;
    entries = lapses.list().stream().map(each -> new Entry(each.number(), each.cutoffs())).toList();
  }

  public Lapses lapses() {
    return lapses;
  }

  /** The cutoffs of those that came after a file's writes, and may hide points from a time on. */
  List<Cutoffs> in(FileInfo file, long minNanos) {
    if (entries.isEmpty()) {
      return List.of();
    }
    int before = file.lapsesBefore();
    return entries.stream()
        .filter(entry -> entry.number > before)
        .map(Entry::cutoffs)
        .filter(each -> minNanos < each.latestNanos())
        .filter(each -> file.overlaps(minNanos, each.latestNanos() - 1))
        .toList();
  }
}
