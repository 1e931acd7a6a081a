package io.skerry.lsm;

import io.skerry.lsm.file.FileImage;
import java.util.Arrays;
import java.util.List;

/**
 * What a manifest records of a file: enough to plan compaction, to skip the file by time, and to
 * fetch and recognise its index.
 *
 * @param name the key in the object store, never used for other content
 * @param indexBytes the length of the index, which ends the file
 * @param part zero, unless the file follows others of the same merge, and then their count
 * @param provisional whether it has the quick coding, in the expectation of being rewritten
 * @param medianNanos about half of the points are older than this
 * @param spans up to three stretches of time, ascending, that cover all the points
 */
public record FileInfo(
    String name,
    long bytes,
    int indexBytes,
    int indexChecksum,
    long points,
    long series,
    int part,
    boolean provisional,
    long medianNanos,
    List<Span> spans) {

  private static final String AFTER = ".after";

  /** An inclusive range of time. */
  public record Span(long minNanos, long maxNanos) {}

  static FileInfo of(String name, FileImage image, int part, boolean provisional) {
    Span[] spans = new Span[image.spans().length / 2];
    Arrays.setAll(spans, index -> new Span(image.spans()[2 * index], image.spans()[2 * index + 1]));
    return new FileInfo(
        name,
        image.content().length(),
        image.indexBytes(),
        image.indexChecksum(),
        image.points(),
        image.series(),
        part,
        provisional,
        image.medianNanos(),
        List.of(spans));
  }

  /** What a file's name must have, before its ending, to give this {@link #lapsesBefore}. */
  public static String stampFor(int lapses) {
    return lapses == 0 ? "" : AFTER + lapses;
  }

  /**
   * The number of the latest of the {@link io.skerry.series.retention.Lapses} that may have come
   * before any of its writes. It is in the name, so that it goes wherever the file does.
   */
  public int lapsesBefore() {
    int at = name.lastIndexOf(AFTER);
    return at < 0 ? 0 : Integer.parseInt(name, at + AFTER.length(), name.lastIndexOf('.'), 10);
  }

  /** The time of the latest point. */
  public long maxNanos() {
    return spans.isEmpty() ? Long.MIN_VALUE : spans.getLast().maxNanos;
  }

  boolean overlaps(long minNanos, long maxNanos) {
    for (int index = 0; index < spans.size(); index++) {
      if (spans.get(index).minNanos <= maxNanos && spans.get(index).maxNanos >= minNanos) {
        return true;
      }
    }
    return false;
  }
}
