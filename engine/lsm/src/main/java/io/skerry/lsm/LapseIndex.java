package io.skerry.lsm;

import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Lapses;
import java.util.List;
import java.util.function.BiPredicate;

/** Some {@link Lapses}, made ready for all the reads until they change. Thread-safe. */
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

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** The cutoffs of those that cover a file, and may hide its points from a time on. */
  List<Cutoffs> in(FileInfo file, long minNanos) {
    return entries.isEmpty() ? List.of() : after(file.lapsesBefore(), minNanos, file::overlaps);
  }

  /** The same for a buffer, which no numbered lapse covers. */
  List<Cutoffs> in(BufferSnapshot buffer, long minNanos) {
    return entries.isEmpty()
        ? List.of()
        : after(Lapses.Lapse.UNNUMBERED - 1, minNanos, buffer.contents()::overlaps);
  }

  private List<Cutoffs> after(int stamp, long minNanos, BiPredicate<Long, Long> overlaps) {
    return entries.stream()
        .filter(entry -> entry.number > stamp)
        .map(Entry::cutoffs)
        .filter(each -> minNanos < each.latestNanos())
        .filter(each -> overlaps.test(minNanos, each.latestNanos() - 1))
        .toList();
  }
}
