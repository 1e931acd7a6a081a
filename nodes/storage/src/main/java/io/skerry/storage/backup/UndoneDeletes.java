package io.skerry.storage.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Labels;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Rollup;
import io.skerry.series.retention.Unmasker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Finds those of some deletes that cover a restored point. Thread-safe. */
final class UndoneDeletes {
  /** The deletes are unmasked again for each batch, since it may bring their label values. */
  private static final int BATCH_BYTES = 8 << 20;

  private static final int BYTES_PER_PART = 128;

  private record Part(SeriesKey key, long[] nanos) {
    /** A point may stand for a bucket, which a delete takes whole. */
    boolean hasPointIn(Deletion deletion, long bucketMillis) {
      long min = deletion.minNanos();
      long max = deletion.maxNanos();
      int found =
          Arrays.binarySearch(
              nanos, bucketMillis == 0 ? min : Rollup.bucketStart(min, bucketMillis));
      int first = found < 0 ? ~found : found;
      return first < nanos.length
          && nanos[first] <= (bucketMillis == 0 ? max : Rollup.bucketEnd(max, bucketMillis));
    }
  }

  private final List<AuditLine> lines;
  private final Unmasker unmasker;
  private final long bucketMillis;
  private final BitSet undone = new BitSet();
  private final List<Part> batch = new ArrayList<>();
  private long batchBytes;

  /** The length is that of the coarsest rollups, or 0 if there are none. */
  UndoneDeletes(List<AuditLine> lines, long bucketMillis) {
    this.bucketMillis = bucketMillis;
    this.lines = lines;
    unmasker = new Unmasker(lines);
  }

  synchronized void onRestored(SeriesKey key, Points points) {
    if (undone.cardinality() == lines.size()) {
      return;
    }
    byte[] bytes = new Slice(key.bytes(), key.offset(), key.length()).toArray();
    batch.add(
        new Part(
            new SeriesKey().set(key.metric(), bytes, 0, bytes.length),
            Arrays.copyOf(points.timestamps(), points.size())));
    batchBytes += BYTES_PER_PART + bytes.length + (long) Long.BYTES * points.size();
    if (batchBytes >= BATCH_BYTES) {
      endBatch();
    }
  }

  synchronized List<AuditLine> list() {
    endBatch();
    return undone.stream().mapToObj(lines::get).toList();
  }

  private void endBatch() {
    batch.forEach(part -> offerLabels(part.key, unmasker));
    List<Deletes.Delete> deletes = unmasker.deletes();
    for (int at = undone.nextClearBit(0); at < lines.size(); at = undone.nextClearBit(at + 1)) {
      Deletion deletion = deletes.get(at).deletion();
      for (Selection selection : deletion.compile()) {
        if (batch.stream()
            .anyMatch(
                part -> part.hasPointIn(deletion, bucketMillis) && selection.matches(part.key))) {
          undone.set(at);
        }
      }
    }
    batch.clear();
    batchBytes = 0;
  }

  /** Any label may have been the replica label when a delete was made. */
  static void offerLabels(SeriesKey key, Unmasker unmasker) {
    Slice stored = new Slice(key.bytes(), key.offset(), key.length());
    Labels.wrap(key.metric(), ReplicaMarks.seriesOf(stored).toArray()).forEach(unmasker::offer);
    int length = ReplicaMarks.seriesOf(stored).length();
    if (length < stored.length() && RevisionMarks.of(stored) == RevisionMarks.PLAIN) {
      Slice replica = ReplicaMarks.replicaOf(stored.slice(length, stored.length() - length));
      unmasker
          .labels()
          .forEach(label -> unmasker.offer(label, new String(replica.toArray(), UTF_8)));
    }
  }
}
