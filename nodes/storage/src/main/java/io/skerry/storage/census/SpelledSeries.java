package io.skerry.storage.census;

import io.skerry.base.NameKeptApart;
import io.skerry.base.Spelling;
import io.skerry.write.SeriesHashes;
import java.util.function.LongConsumer;

/**
 * How a table of hashes tells spellings apart, since each becomes a series. A series of lines has
 * two entries, for its spelling and for any. Another has one, its plain hash.
 *
 * <p>Any spelling may be the one that owns a series with a plain hash, so none of them is new.
 */
final class SpelledSeries {
  private SpelledSeries() {}

  static void addStored(HashFilter hashes, long keyHash, String metric, int spelling) {
    add(hashes::add, SeriesHashes.ofSeries(keyHash, SeriesHashes.ofName(metric)), spelling);
    String sent = NameKeptApart.asSent(metric);
    if (!sent.equals(metric)) {
      long series = SeriesHashes.ofSeries(keyHash, SeriesHashes.ofName(sent));
      hashes.add(SeriesHashes.spelled(series, Spelling.of(NameKeptApart.spellingOf(metric))));
      // Below format level 5 its sender is asked about without a spelling.
      hashes.add(SeriesHashes.ofAnyLines(series));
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

  static boolean isNew(HashFilter hashes, SeriesHashes.Reader row, int field) {
    if (!hashes.isNew(row.series(field))) {
      return false;
    }
    long series = row.unspelled(field);
    return hashes.isNew(
        Spelling.isOfLines(row.spelling()) ? series : SeriesHashes.ofAnyLines(series));
  }
}
