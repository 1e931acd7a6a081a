package io.skerry.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.request.Parsed;
import io.skerry.rows.NumberCache;
import io.skerry.rows.RoutedRows;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A parser's cache of keys, filled as a gateway fills it once leaders have answered. */
public final class KnownKeys {
  /** A hash that stood for two keys would give one the other's number. */
  private static final Map<Long, Slice> KEYS_BY_HASH = new ConcurrentHashMap<>();

  private final NumberCache cache = new NumberCache((_, _) -> true);

  public KnownKeys(WriteParser parser, long bytes) {
    cache.fitInto(bytes);
    parser.setKnownKeys(cache);
  }

  /** Whether a row's key has been learned under its hash, which may be of its labels as sent. */
  static boolean hasLearned(RoutedRows rows, int row) {
    return rows.key(row).equals(KEYS_BY_HASH.get(rows.keyHashLow(row)));
  }

  public Parsed learn(Parsed parsed) {
    RoutedRows rows = parsed.rows();
    for (int row = 0; row < rows.count(); row++) {
      Slice key = Slice.of(rows.key(row).toArray());
      assertThat(KEYS_BY_HASH.computeIfAbsent(rows.keyHashLow(row), _ -> key)).isEqualTo(key);
      long entry = NumberCache.entry(1, 0, rows.keyLength(row));
      cache.put(rows.keyHashLow(row), rows.keyHashHigh(row), rows.partition(row), entry);
    }
    return parsed;
  }
}
