package io.skerry.api.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.json.BucketRows;
import io.skerry.rows.Values;
import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.Rollup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A restore sends each bucket as one text, so that no request has only a part of it. */
public record BucketTexts(RolledUpTimes rolledUp) implements BucketRows {
  /** An import there takes buckets, and points at rolled-up times. */
  public static final String PATH = "/api/v1/import/restore";

  public static String textOf(Bucket bucket) {
    return Stream.<Object>of(
            bucket.resolutionMillis(),
            bucket.firstNanos(),
            bucket.count(),
            bucket.first(),
            bucket.lastKind(),
            bucket.lastBits(),
            bucket.sum(),
            bucket.min(),
            bucket.max(),
            bucket.falls(),
            bucket.readers())
        .map(Object::toString)
        .collect(Collectors.joining(" "));
  }

  /** That of a bucket's note on a pair's sample, which lies so much later. */
  public static String textOf(RollupMark notes, long laterNanos) {
    return "%s %d %s %d"
        .formatted(notes.column(), notes.resolutionMillis(), notes.readers(), laterNanos);
  }

  /** None if the words are no such note. */
  private static List<Row> ofNote(String[] words, SeriesKey series, long nanos) {
    try {
      var mark =
          new RollupMark(
              Long.parseLong(words[1]),
              RollupMark.Readers.valueOf(words[2]),
              RollupMark.Column.valueOf(words[0]));
      long laterNanos = Long.parseLong(words[3]);
      return mark.column().isOfBucket() || !isResolution(mark.resolutionMillis()) || laterNanos <= 0
          ? List.of()
          : List.of(
              new Row(Slice.of(mark.after(series)), nanos, encode(Points.INTEGER, laterNanos)));
    } catch (IllegalArgumentException malformed) {
      return List.of();
    }
  }

  private static boolean isResolution(long millis) {
    return 0 < millis && millis <= TimeUnit.DAYS.toMillis(1);
  }

  private static @Nullable Bucket parse(String[] words, long lastNanos) {
    try {
      return words.length < 11
          ? null
          : new Bucket(
              Long.parseLong(words[0]),
              Long.parseLong(words[1]),
              lastNanos,
              Long.parseLong(words[2]),
              Double.parseDouble(words[3]),
              Byte.parseByte(words[4]),
              Long.parseLong(words[5]),
              Double.parseDouble(words[6]),
              Double.parseDouble(words[7]),
              Double.parseDouble(words[8]),
              Double.parseDouble(words[9]),
              RollupMark.Readers.valueOf(words[10]));
    } catch (IllegalArgumentException malformed) {
      return null;
    }
  }

  /** Where writes and deletes would not expect such a bucket, its last point stands for it. */
  @Override
  public List<Row> of(String metric, Slice key, long nanos, Slice text) {
    SeriesKey series = new SeriesKey().set(metric, key.array(), key.offset(), key.length());
    String[] words = new String(text.toArray(), UTF_8).split(" ", 11);
    if (words.length == 4) {
      return ofNote(words, series, nanos);
    }
    Bucket bucket = parse(words, nanos);
    if (bucket == null || !isPossible(bucket)) {
      return List.of();
    }
    if (!rolledUp.mayHaveBucket(series, bucket.resolutionMillis(), nanos)) {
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
