package io.skerry.ingest;

import io.skerry.ingest.request.Parsed;
import io.skerry.rows.NumberCache;
import io.skerry.rows.RoutedRows;

/** A parser's cache of keys, filled as a gateway fills it once leaders have answered. */
public final class KnownKeys {
  private final NumberCache cache = new NumberCache((_, _) -> true);

  public KnownKeys(WriteParser parser, long bytes) {
    cache.fitInto(bytes);
    parser.setKnownKeys(cache);
  }

  public Parsed learn(Parsed parsed) {
    RoutedRows rows = parsed.rows();
    for (int row = 0; row < rows.count(); row++) {
      long entry = NumberCache.entry(1, 0, rows.keyLength(row));
      cache.put(rows.keyHashLow(row), rows.keyHashHigh(row), rows.partition(row), entry);
    }
    return parsed;
  }
}
