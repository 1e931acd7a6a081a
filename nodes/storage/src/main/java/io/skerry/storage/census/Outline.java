package io.skerry.storage.census;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Partitioner;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.SeriesSnapshot;
import io.skerry.write.SeriesHashes;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What a leader knows of a region's series without a data file: how many there are at most, and
 * often their labels and their names, though not which go together. A token that sends only stored
 * series passes both tests, and a leak soon fails one.
 */
final class Outline {
  /** The labels and the names, and each series that has passed or been stored since. */
  final HashFilter hashes;

  private final boolean hasTexts;
  private final long seriesAtMost;

  /** By token, so that one's leak cannot use up the room of another's fleet. */
  private final Map<String, Long> passed = new HashMap<>();

  private Outline(HashFilter hashes, boolean hasTexts, long seriesAtMost) {
    this.hashes = hashes;
    this.hasTexts = hasTexts;
    this.seriesAtMost = seriesAtMost;
  }

  /** Runs off the loop. */
  static Outline of(SeriesSnapshot snapshot, long sinceNanos, long hashesMax) {
    HashFilter hashes = new HashFilter();
    Consumer<Slice> add =
        text -> {
          hashes.add(Partitioner.hash(text.array(), text.offset(), text.length()));
          if (hashes.size() > hashesMax) {
            hashes.halve();
          }
        };
    boolean hasTexts =
        snapshot.outline(sinceNanos, key -> add.accept(ReplicaMarks.seriesOf(key)), add);
    return new Outline(hashes, hasTexts, snapshot.seriesAtMost(sinceNanos));
  }

  /** Whether a series that is not among the hashes may be a stored one. If so, it is counted. */
  boolean passes(String token, SeriesHashes.Reader row, int field) {
    return !(hasTexts && (hashes.isNew(row.key()) || hashes.isNew(row.name(field))))
        && passed.merge(token, 1L, Long::sum) <= seriesAtMost;
  }
}
