package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The series of a merge whose {@link Overwritten} points there was no room to list. */
final class Unlisted {
  record Found(Copies copies, ToIntFunction<Copies.Piece> sourceOf) {}

  private static final int HASHES = 1 << 23;

  private final List<Supplier<Source>> sources;
  private final BitSet hashes = new BitSet();

  /** What the lists may still take. */
  long heapBytesLeft;

  private Overwritten.@Nullable Copy latest;
  private @Nullable Found found;

  Unlisted(List<Supplier<Source>> sources, long heapBytes) {
    this.sources = sources;
    heapBytesLeft = heapBytes;
  }

  void add(SeriesKey series) {
    hashes.set(hashOf(series.metric(), Overwritten.Copy.of(series).key()));
  }

  boolean isEmpty() {
    return hashes.isEmpty();
  }

  /** Looks up a series that may be one of them. What it gives holds until the next call. Blocks. */
  @Nullable Found find(String metric, Slice key) {
    if (isEmpty() || !hashes.get(hashOf(metric, key))) {
      return null;
    }
    var wanted = new Overwritten.Copy(metric, Slice.of(key.toArray()));
    if (!wanted.equals(latest)) {
      latest = wanted;
      found = null;
      List<Matcher> matchers = new ArrayList<>(List.of(Matcher.metric(metric)));
      Keys.decode(key).forEach((name, value) -> matchers.add(Matcher.equal(name, value)));
      Overwritten.forEachMixed(
          sources,
          Selection.of().withMatchers(matchers),
          (series, copies, sourceOf) -> {
            found = Overwritten.Copy.of(series).equals(wanted) ? new Found(copies, sourceOf) : null;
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
