package io.skerry.series;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The form in which rollups leave a cluster: a series of texts, under its key with a {@link
 * RollupMark}. Each bucket is one text at the time of its last point, so that a series can be cut
 * anywhere and no request has only a part of a bucket. Exports keep them, so the form is fixed.
 *
 * <pre>
 * bucket = resolutionMillis firstNanos count first lastKind lastBits sum min max falls readers
 * note   = column resolutionMillis readers laterNanos
 * </pre>
 */
public final class RollupTexts {
  /** A bucket's note on a pair's sample, which lies so much later. Or a word of its neighbours. */
  public record Note(RollupMark mark, long laterNanos) {}

  private static final int BUCKET_WORDS = 11;
  private static final int NOTE_WORDS = 4;

  /** Any would do, since each text has its own. */
  private static final RollupMark OF_BUCKETS =
      new RollupMark(0, RollupMark.Readers.ALL, RollupMark.Column.COUNT);

  private RollupTexts() {}

  public static SeriesKey keyOfBuckets(SeriesKey series) {
    byte[] key = OF_BUCKETS.after(series);
    return new SeriesKey().set(series.metric(), key, 0, key.length).spelled(series.spelling());
  }

  public static Points ofBuckets(List<Bucket> buckets) {
    Points texts = new Points();
    buckets.forEach(each -> texts.addString(each.lastNanos(), textOf(each)));
    return texts;
  }

  /** A stored key's points as they leave: texts if they are notes, and otherwise the same. */
  public static Points ofStored(SeriesKey key, Points points) {
    RollupMark mark = RollupMark.of(key.bytes(), key.offset(), key.length());
    if (mark == null) {
      return points;
    }
    Points texts = new Points();
    for (int at = 0; at < points.size(); at++) {
      texts.addString(
          points.timestamps()[at],
          joined(mark.column(), mark.resolutionMillis(), mark.readers(), points.values()[at]));
    }
    return texts;
  }

  private static String textOf(Bucket bucket) {
    return joined(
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
        bucket.readers());
  }

  private static String joined(Object... words) {
    return Stream.of(words).map(Object::toString).collect(Collectors.joining(" "));
  }

  /** Null if the text is no note. */
  public static @Nullable Note noteOf(String text) {
    String[] words = text.split(" ", NOTE_WORDS);
    if (words.length < NOTE_WORDS) {
      return null;
    }
    try {
      var mark =
          new RollupMark(
              Long.parseLong(words[1]),
              RollupMark.Readers.valueOf(words[2]),
              RollupMark.Column.valueOf(words[0]));
      long laterNanos = Long.parseLong(words[3]);
      boolean isSound = laterNanos > 0 || mark.column() == RollupMark.Column.NEIGHBOURS;
      return mark.column().isOfBucket() || !isSound ? null : new Note(mark, laterNanos);
    } catch (IllegalArgumentException malformed) {
      return null;
    }
  }

  /** Null if the text is no bucket. Its fields may still contradict each other. */
  public static @Nullable Bucket bucketOf(String text, long lastNanos) {
    String[] words = text.split(" ", BUCKET_WORDS);
    try {
      return words.length < BUCKET_WORDS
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
}
