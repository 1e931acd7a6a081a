package io.skerry.storage.data;

import io.skerry.base.Spelling;
import io.skerry.rows.Partitioner;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.SeriesKey;
import io.skerry.write.SeriesHashes;
import org.agrona.collections.Long2LongHashMap;

/** The {@link Spelling} of some series, for a tool that writes the series anew. */
public final class LineSpellings {
  private final Long2LongHashMap byHash = new Long2LongHashMap(Spelling.NO_LINE);

  /** Takes in a series with its {@linkplain SeriesKey#spelling spelling}. */
  public void add(SeriesKey stored) {
    if (Spelling.isOfLines(stored.spelling()) && Spelling.mayDiffer(stored.metric())) {
      byHash.put(hashOf(stored), stored.spelling());
    }
  }

  /** It is that of lines only if the name can have others. */
  public int of(SeriesKey series) {
    return (int) byHash.get(hashOf(series));
  }

  private static long hashOf(SeriesKey key) {
    int length = ReplicaMarks.seriesLength(key.bytes(), key.offset(), key.length());
    return SeriesHashes.ofSeries(
        Partitioner.hash(key.bytes(), key.offset(), length), SeriesHashes.ofName(key.metric()));
  }
}
