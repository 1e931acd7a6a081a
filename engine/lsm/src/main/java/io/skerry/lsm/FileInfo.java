package io.skerry.lsm;

import io.skerry.base.format.Since;
import io.skerry.lsm.cache.LocalFiles;
import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.volume.VolumeEntry;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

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
 * @param serial the number of the region's latest flush that it may have points of. Of two values
 *     for one point, that of the higher serial wins.
 * @param purgedThrough the id of the latest delete that its merge applied, or zero
 * @param window the stretch of time that it is settled in, which holds all its points. A region's
 *     windows are equal or apart.
 * @param table the id of a table of the region's that has all its keys, or zero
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
    List<Span> spans,
    @Since(4) int serial,
    @Since(4) long purgedThrough,
    @Since(4) Optional<Span> window,
    @Since(4) long table) {
  private static final String AFTER = ".after";

  /** An inclusive range of time. */
  public record Span(long minNanos, long maxNanos) {}

  /** A file that has no place in a region yet. */
  public FileInfo(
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
    this(
        name,
        bytes,
        indexBytes,
        indexChecksum,
        points,
        series,
        part,
        provisional,
        medianNanos,
        spans,
        0,
        0,
        Optional.empty(),
        0);
  }

  /** The same file, as a recent one that no delete has been purged from. */
  public FileInfo withSerial(int newSerial) {
    return placed(newSerial, 0, Optional.empty());
  }

  /** Only what is the same in every manifest that lists it. Below level 4 its serial is not. */
  public FileInfo unplaced() {
    return withSerial(0);
  }

  FileInfo placed(int newSerial, long deleteId, Optional<Span> newWindow) {
    return new FileInfo(
        name,
        bytes,
        indexBytes,
        indexChecksum,
        points,
        series,
        part,
        provisional,
        medianNanos,
        spans,
        newSerial,
        deleteId,
        newWindow,
        table);
  }

  /** The same file, with no place in a region, as another {@link #part}. */
  FileInfo asPart(int number) {
    return new FileInfo(
        name,
        bytes,
        indexBytes,
        indexChecksum,
        points,
        series,
        number,
        provisional,
        medianNanos,
        spans);
  }

  public FileInfo withTable(long id) {
    return new FileInfo(
        name,
        bytes,
        indexBytes,
        indexChecksum,
        points,
        series,
        part,
        provisional,
        medianNanos,
        spans,
        serial,
        purgedThrough,
        window,
        id);
  }

  /** The same content, under the key that its upload has given it. */
  FileInfo renamed(String key) {
    return new FileInfo(
            key,
            bytes,
            indexBytes,
            indexChecksum,
            points,
            series,
            part,
            provisional,
            medianNanos,
            spans)
        .withTable(table);
  }

  /** Whether only this node has it. No manifest lists such a file. */
  public boolean isLocal() {
    return LocalFiles.isLocal(name);
  }

  /** Whether it belongs to a window. If not it is recent, and newer than every settled file. */
  public boolean isSettled() {
    return window.isPresent();
  }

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

  /** The time of the earliest point. */
  public long minNanos() {
    return spans.isEmpty() ? Long.MAX_VALUE : spans.getFirst().minNanos;
  }

  /** How volumes say when a series is in it. */
  VolumeEntry presence() {
    return new VolumeEntry(minNanos(), maxNanos());
  }

  /** The time of the latest point. */
  public long maxNanos() {
    return spans.isEmpty() ? Long.MIN_VALUE : spans.getLast().maxNanos;
  }

  public boolean overlaps(long minNanos, long maxNanos) {
    for (int index = 0; index < spans.size(); index++) {
      if (spans.get(index).minNanos <= maxNanos && spans.get(index).maxNanos >= minNanos) {
        return true;
      }
    }
    return false;
  }
}
