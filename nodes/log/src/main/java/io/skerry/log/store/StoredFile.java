package io.skerry.log.store;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One of a log node's files, and what keeps it from being deleted. */
final class StoredFile {
  static final Comparator<StoredFile> OLDEST_FIRST =
      Comparator.<StoredFile>comparingLong(file -> file.generation)
          .thenComparingLong(file -> file.serial)
          .thenComparing(file -> file.kind);

  private static final Pattern NAME =
      Pattern.compile("(journal|index|side|copy)-(\\d{1,18})(?:-(\\d{1,18}))?");

  /** What a file holds. */
  enum Kind {
    /** A segment: entries of all topics, in the order they arrived. */
    JOURNAL,
    /** The state at the start of a segment, and where the records applied before it lie. */
    INDEX,
    /** One region's entries, moved out of segments that they pinned. */
    SIDE,
    /** Several regions' runs: a regrouped segment, a merge, or what was fetched from a peer. */
    COPY
  }

  final Kind kind;

  /** The number of the segment that was being written when the file was made. */
  final long generation;

  /** Tells the side files and copies of one generation apart; 0 for other kinds. */
  final long serial;

  /** The live extents whose entries or slots are here. */
  final LiveExtents extents = new LiveExtents();

  /** The topics whose entries a {@link Merge} has taken to another file. */
  final BitSet mergedTopics = new BitSet();

  long size;

  /** The part of the size that is still on its way to the disk. */
  long unsyncedBytes;

  /** The name of the spare that this one takes over, if any. */
  @Nullable String reuses;

  /** Read jobs that may still open the file. */
  int readers;

  /** Whether damage has been found that its {@link Trailer} makes up for. */
  boolean needsTrailer;

  /**
   * Whether it may have a sector that cannot be read, which a write of less than a page must do.
   */
  boolean unreadable;

  /** For how many ticks the file has been over the budget. */
  int overdueTicks;

  /** The live bytes of its extents that have been {@link Extent#makeOverdue made overdue}. */
  long overdueBytes;

  /** For a segment whose entries are regrouped as they are applied, where they are held. */
  @Nullable RunMemory regroupedIn;

  /** How many of a segment's entries have been applied since the last roll, and their size. */
  long entries;

  long entryBytes;

  private final String name;
  private long[] weightByTopic = {};
  private long weight;
  private long largestCharge;

  StoredFile(Kind kind, long generation, long serial) {
    this.kind = kind;
    this.generation = generation;
    this.serial = serial;
    name =
        kind.name().toLowerCase(Locale.ROOT) + "-" + generation + (serial > 0 ? "-" + serial : "");
  }

  static Optional<StoredFile> parse(String name) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new StoredFile(
            Kind.valueOf(parts.group(1).toUpperCase(Locale.ROOT)),
            Long.parseLong(parts.group(2)),
            parts.group(3) == null ? 0 : Long.parseLong(parts.group(3))));
  }

  String name() {
    return name;
  }

  long syncedBytes() {
    return size - unsyncedBytes;
  }

  /** Whether the file holds both entries and their index. */
  boolean standalone() {
    return kind == Kind.SIDE || kind == Kind.COPY;
  }

  /** Whether one region's entries can pin those of others here. */
  boolean shared() {
    return kind == Kind.JOURNAL || kind == Kind.COPY;
  }

  void charge(int topic, long bytes) {
    if (topic >= weightByTopic.length) {
      weightByTopic = Arrays.copyOf(weightByTopic, topic + 1);
    }
    weightByTopic[topic] += bytes;
    weight += bytes;
    largestCharge = Math.max(largestCharge, weightByTopic[topic]);
  }

  /** The most that one topic has put in the file. */
  long largestCharge() {
    return largestCharge;
  }

  /** Counts the file toward no topic's budget, since another file has taken over its entries. */
  void discharge() {
    weightByTopic = new long[0];
    weight = 0;
  }

  /** The topic's share of the file's size, by what it put there, live or not. */
  long bytesOf(int topic) {
    return weight == 0 || topic >= weightByTopic.length
        ? 0
        : Math.round((double) size * weightByTopic[topic] / weight);
  }
}
