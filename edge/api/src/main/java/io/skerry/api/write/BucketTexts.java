package io.skerry.api.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.base.format.Feature;
import io.skerry.ingest.json.BucketRows;
import io.skerry.rows.Values;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import io.skerry.series.RollupTexts;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.Rollup;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Makes rows of {@link RollupTexts}.
 *
 * @param mayFlatten whether a bucket's last point may stand for it, where writes and deletes would
 *     not expect such a bucket
 * @param level the cluster's format level
 */
public record BucketTexts(RolledUpTimes rolledUp, boolean mayFlatten, int level)
    implements BucketRows {
  /** An import there takes buckets, and points at rolled-up times. */
  public static final String PATH = "/api/v1/import/restore";

  /** For a request to that path, which must name a hold that is in force. */
  static BucketTexts of(HttpExchange exchange, ClusterExpiry expiry, int level) {
    String hold = exchange.parameter("hold");
    if (expiry.holds().ids().stream().noneMatch(id -> id.toString().equals(hold))) {
      throw new HttpException(
          400,
          "rolled-up times take writes only while a restore or an import holds rollups off, and"
              + " this one's hold has ended or never began. The command must be of 0.9.0 or later");
    }
    return new BucketTexts(expiry.rolledUp(), "last".equals(exchange.parameter("rollups")), level);
  }

  private static boolean isResolution(long millis) {
    return 0 < millis && millis <= TimeUnit.DAYS.toMillis(1);
  }

  @Override
  public List<Row> of(String metric, Slice key, long nanos, Slice utf8) throws Refusal {
    SeriesKey series = new SeriesKey().set(metric, key.array(), key.offset(), key.length());
    String text = new String(utf8.toArray(), UTF_8);
    Bucket bucket = RollupTexts.bucketOf(text, nanos);
    RollupTexts.Note note = bucket == null ? RollupTexts.noteOf(text) : null;
    if (note != null && isResolution(note.mark().resolutionMillis())) {
      if (note.mark().column().isOfLevel7() && !Feature.SHOWN_SAMPLES_NOTED.isOnAt(level)) {
        throw new Refusal(Feature.SHOWN_SAMPLES_NOTED.refusal("a rollup of this HA pair"));
      }
      Slice marked = Slice.of(note.mark().after(series));
      return List.of(new Row(marked, nanos, encode(Points.INTEGER, note.laterNanos())));
    } else if (bucket == null || !isPossible(bucket)) {
      return List.of();
    } else if (!rolledUp.mayHaveBucket(series, bucket.resolutionMillis(), nanos)) {
      if (bucket.count() > 1 && !mayFlatten) {
        throw new Refusal(
            "it has a bucket of %ds at %s, where this cluster's retention has no such rollups"
                .formatted(bucket.resolutionMillis() / 1000, Instant.EPOCH.plusNanos(nanos)));
      }
      return List.of(new Row(key, nanos, encode(bucket.lastKind(), bucket.lastBits())));
    }
    List<Row> rows = new ArrayList<>();
    bucket.forEachField(
        (column, atNanos, kind, bits) -> {
          var mark = new RollupMark(bucket.resolutionMillis(), bucket.readers(), column);
          rows.add(new Row(Slice.of(mark.after(series)), atNanos, encode(kind, bits)));
        });
    return rows;
  }

  /** 0.7.0 may have begun a bucket up to its resolution too early. */
  private static boolean isPossible(Bucket bucket) {
    long millis = bucket.resolutionMillis();
    return isResolution(millis)
        && List.of(Points.FLOAT, Points.INTEGER, Points.UNSIGNED).contains(bucket.lastKind())
        && (bucket.firstNanos() == bucket.lastNanos() ? bucket.count() == 1 : bucket.count() > 1)
        && bucket.firstNanos() <= bucket.lastNanos()
        && bucket.firstNanos()
            >= Rollup.bucketStart(bucket.lastNanos(), millis)
                - TimeUnit.MILLISECONDS.toNanos(millis);
  }

  private static Slice encode(byte kind, long bits) {
    byte[] value = new byte[2 * Values.MAX_NUMBER_BYTES];
    int length =
        switch (kind) {
          case Points.INTEGER -> Values.putInteger(value, 0, bits);
          case Points.UNSIGNED -> Values.putUnsigned(value, 0, bits);
          default -> Values.putSentBits(value, 0, bits);
        };
    return new Slice(value, 0, length);
  }
}
