package io.skerry.lsm.migration;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.Copies;
import io.skerry.lsm.scan.Source;
import io.skerry.lsm.scan.StoredKey;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The series of a merge whose {@link Overwritten} points there was no room to list. */
final class Unlisted {

  private static final int HASHES = 1 << 23;

  private final List<Supplier<Source>> sources;
  private final BitSet hashes = new BitSet();

  /** What the lists may still take. */
  long heapBytesLeft;

  private @Nullable StoredKey latest;
  private @Nullable Copies found;

  Unlisted(List<Supplier<Source>> sources, long heapBytes) {
    this.sources = sources;
    heapBytesLeft = heapBytes;
  }

  void add(SeriesKey series) {
    hashes.set(hashOf(series.metric(), StoredKey.of(series).key()));
  }

  boolean isEmpty() {
    return hashes.isEmpty();
  }

  /** Looks up a series that may be one of them. What it gives holds until the next call. Blocks. */
  @Nullable Copies find(String metric, Slice key) {
    if (isEmpty() || !hashes.get(hashOf(metric, key))) {
      return null;
    }
    var wanted = new StoredKey(metric, Slice.of(key.toArray()));
    if (!wanted.equals(latest)) {
      latest = wanted;
      found = null;
      List<Matcher> matchers = new ArrayList<>(List.of(Matcher.metric(metric)));
      Keys.decode(key).forEach((name, value) -> matchers.add(Matcher.equal(name, value)));
      Overwritten.forEachMixed(
          sources,
          Selection.of().withMatchers(matchers),
          (series, copies) -> {
            found = StoredKey.of(series).equals(wanted) ? copies : null;
            return found == null;
          });
    }
    return found;
  }

  private static int hashOf(String metric, Slice key) {
    return Math.floorMod(
        Partitioner.hash(key.array(), key.offset(), key.length()) + metric.hashCode(), HASHES);
  }
}
