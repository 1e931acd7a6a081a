package io.skerry.storage.census;

import io.skerry.base.NameKeptApart;
import io.skerry.base.Spelling;
import io.skerry.write.SeriesHashes;
import java.util.Objects;
import java.util.function.LongConsumer;

/**
 * How a table of hashes tells spellings apart, since each becomes a series. A series of lines has
 * two entries, for its spelling and for any. Another has one, its plain hash.
 *
 * <p>The first spelling to come goes on with a series that no line began, and the others are new.
 * If a file does not record who began a series, any spelling may own it, so none of them is new.
 */
final class SpelledSeries {
  /** Added to a series' hash for an entry which says that its spelling is not recorded. */
  private static final long UNRECORDED = 0xA0761D6478BD642FL;

  private SpelledSeries() {}

  static void addStored(HashFilter hashes, long keyHash, String metric, int spelling) {
    long stored = SeriesHashes.ofSeries(keyHash, SeriesHashes.ofName(metric));
    add(hashes::add, stored, spelling);
    if (spelling == Spelling.UNRECORDED && Spelling.mayDiffer(metric)) {
      hashes.add(stored + UNRECORDED);
    }
    String sent = NameKeptApart.asSent(metric);
    if (!sent.equals(metric)) {
      long series = SeriesHashes.ofSeries(keyHash, SeriesHashes.ofName(sent));
      hashes.add(SeriesHashes.spelled(series, Spelling.of(NameKeptApart.spellingOf(metric))));
      if (!Spelling.isOfLines(spelling)) {
        // Its sender's buffered rows have the plain name, and would pass for that one's owner.
        hashes.add(series + UNRECORDED);
      }
    }
  }

  static void add(LongConsumer table, SeriesHashes.Reader row, int field) {
    add(table, row.unspelled(field), row.spelling());
  }

  private static void add(LongConsumer table, long series, int spelling) {
    table.accept(SeriesHashes.spelled(series, spelling));
    if (Spelling.isOfLines(spelling)) {
      table.accept(SeriesHashes.ofAnyLines(series));
    }
  }

  static boolean isNew(KnownSeries.Table table, SeriesHashes.Reader row, int field) {
    HashFilter hashes = Objects.requireNonNull(table.hashes());
    if (!hashes.isNew(row.series(field))) {
      return false;
    }
    long series = row.unspelled(field);
    boolean hasLines = !hashes.isNew(SeriesHashes.ofAnyLines(series));
    if (!Spelling.isOfLines(row.spelling())) {
      return !hasLines;
    } else if (hashes.isNew(series)) {
      return true;
    } else if (!hashes.isWhole() || !hashes.isNew(series + UNRECORDED)) {
      // A table that is not whole may have lines that never were.
      return false;
    } else if (!hasLines) {
      add(table::add, row, field);
    }
    return hasLines;
  }
}
