package io.skerry.storage.census;

import io.skerry.write.SeriesHashes;
import io.skerry.write.SeriesMessage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** One pass over the rows of a {@link SeriesMessage.Count}. */
final class Tally {
  /** Counts distinct series: exactly at first, and then in the same memory, a little too few. */
  private static final class Distinct {
    private static final int EXACT_MAX = 1 << 19;

    private final HashFilter seen = new HashFilter();
    int count;

    void add(long series) {
      if (seen.isNew(series)) {
        count++;
        if (seen.add(series) && count == EXACT_MAX) {
          seen.halve();
        }
      }
    }
  }

  private final KnownSeries known;
  private final SeriesMessage.Count count;
  private final long moment;
  private final boolean mayWait;
  private final SeriesHashes.Reader rows;

  /** The tables that are being read for it, each with a test of whether that still goes on. */
  private final Map<KnownSeries.Table, BooleanSupplier> awaited = new LinkedHashMap<>();

  private final Distinct fresh = new Distinct();
  private final Distinct pending = new Distinct();
  private final BitSet newFields = new BitSet();
  private int firstField;
  private int exampleRow;
  private int exampleField;
  private int unchecked;
  private boolean unsure;
  private int work;

  /** {@code moment} is when it was asked, by {@link KnownSeries#now}. */
  Tally(KnownSeries known, SeriesMessage.Count count, long moment, boolean mayWait) {
    this.known = known;
    this.count = count;
    this.moment = moment;
    this.mayWait = mayWait;
    rows = new SeriesHashes.Reader(count.rows());
  }

  /** Returns whether rows may be left. */
  boolean countSlice() {
    for (work = 0; work < SlicedJobs.SLICE; work++) {
      if (!rows.next()) {
        return false;
      }
      KnownSeries.Table table = known.of(rows.region(), rows.epoch());
      if (!awaited.containsKey(table)) {
        judge(table);
      }
      firstField += rows.fields();
    }
    return true;
  }

  /** Empty if it has passed over the rows of tables that are being read. */
  Optional<SeriesMessage.Counted> answer() {
    return awaited.isEmpty()
        ? Optional.of(
            new SeriesMessage.Counted(
                count.id(),
                fresh.count,
                exampleRow,
                exampleField,
                unchecked,
                newFields.toLongArray(),
                unsure,
                pending.count))
        : Optional.empty();
  }

  /** Tells whether any of those reads still goes on, and holds none of the pass's memory. */
  BooleanSupplier waits() {
    var reads = awaited.values().toArray(BooleanSupplier[]::new);
    return () -> Arrays.stream(reads).anyMatch(BooleanSupplier::getAsBoolean);
  }

  private void await(KnownSeries.Table table, BooleanSupplier isBeingRead) {
    if (mayWait && isBeingRead.getAsBoolean()) {
      awaited.put(table, isBeingRead);
    }
  }

  private void judge(KnownSeries.Table table) {
    HashFilter hashes = table.hashes();
    Optional<Long> oldest = count.oldestMillis();
    if (hashes == null) {
      judgeUnread(table);
    } else if (oldest.isPresent() && !table.covers(oldest.get()) && hasNewSeries(table)) {
      judgeOld(table, oldest.get());
    } else if (!hashes.isWhole() || hashes.isNew(rows.allSeries())) {
      // A whole table also remembers rows, so a known one takes one look-up for all its fields.
      judgeFields(table, hashes);
    }
  }

  private void judgeUnread(KnownSeries.Table table) {
    await(table, table::isAwaited);
    unchecked++;
    for (int field = 0; table.isExpected() && field < rows.fields(); field++, work++) {
      pending.add(rows.series(field));
    }
    Outline outline = table.isExpected() ? null : table.outline();
    for (int field = 0; outline != null && field < rows.fields(); field++, work++) {
      if (!outline.hashes.isNew(rows.series(field))) {
        continue;
      }
      if (outline.passes(count.token(), rows, field)) {
        table.add(rows.series(field));
      } else {
        unsure = true;
        addNew(field);
      }
    }
  }

  private void judgeOld(KnownSeries.Table table, long oldestMillis) {
    unchecked++;
    long asked = moment;
    if (!table.hasFailed(asked)) {
      table.readBackTo(oldestMillis);
      await(table, () -> !table.hasFailed(asked) && !table.covers(oldestMillis));
    }
    for (int field = 0; field < rows.fields(); field++) {
      boolean unknown = isNew(table, field);
      if (unknown && !table.cannotReachBack()) {
        pending.add(rows.series(field));
      } else if (unknown) {
        unsure = true;
        addNew(field);
      }
    }
  }

  private void judgeFields(KnownSeries.Table table, HashFilter hashes) {
    boolean allKnown = true;
    for (int field = 0; field < rows.fields(); field++) {
      if (isNew(table, field)) {
        allKnown = false;
        addNew(field);
      }
    }
    long asked = moment;
    if (allKnown && hashes.isWhole()) {
      table.add(rows.allSeries());
    } else if (!allKnown && !table.isCurrent(asked)) {
      unsure = true;
      table.catchUp(asked);
      await(table, () -> !table.hasTried(asked));
    }
  }

  private boolean hasNewSeries(KnownSeries.Table table) {
    return IntStream.range(0, rows.fields()).anyMatch(field -> isNew(table, field));
  }

  private boolean isNew(KnownSeries.Table table, int field) {
    work++;
    return SpelledSeries.isNew(table, rows, field);
  }

  private void addNew(int field) {
    fresh.add(rows.series(field));
    newFields.set(firstField + field);
    exampleRow = rows.row();
    exampleField = field;
  }
}
