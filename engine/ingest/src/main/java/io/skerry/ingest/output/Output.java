package io.skerry.ingest.output;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Expiry;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.Parsed;
import io.skerry.rows.KeyDigest;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;
import io.skerry.rows.RowsBuilder;
import io.skerry.rows.Samples;
import io.skerry.rows.Schema;
import io.skerry.rows.Values;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What a parser has made of a request so far: its rows and its rejections. */
public final class Output {
  public static final String KEY_TOO_LARGE =
      "the labels are over " + Rows.MAX_KEY_BYTES + " bytes in all";
  public static final String TOO_MANY_LABELS = "there are over " + Limits.LABELS + " labels";
  public static final String NAME_TOO_LONG = "a name is over " + Limits.NAME_BYTES + " bytes";
  public static final String VALUES_TOO_LARGE =
      "the field values are over " + Rows.MAX_VALUES_BYTES + " bytes in all";
  public static final String NUMBER_TOO_LARGE = "the number is too large for a 64-bit float";
  public static final String NOT_UTF8 = "text is not valid UTF-8";
  public static final String TIME_OUT_OF_RANGE =
      "the timestamp is outside the years 1678 to 2262; check the precision";

  /** Enough for a row that is found to be too large only once it is written. */
  private static final int ROW_ROOM_BYTES =
      2 * Rows.MAX_KEY_BYTES + Rows.MAX_VALUES_BYTES + Limits.FIELDS * Values.MAX_NUMBER_BYTES;

  private static final int CAUSES_KEPT = 100;
  private static final int BRIEF_CAUSE_CHARACTERS = 120;

  private final Partitioner partitioner;
  private final RowsBuilder rows;
  private final Runnable onLarge;
  private final List<String> causes = new ArrayList<>();

  private final Effort effort = new Effort();

  private int rowsBytesMax = Limits.ROWS_BYTES;
  private int causesMax = CAUSES_KEPT;
  private boolean mayBeAbridged;
  private boolean mayBePacked;
  private int rowCount;
  private int rejected;
  private String replicaLabel = "";
  private SeriesCutoffs cutoffs = new SeriesCutoffs(Expiry.NONE);
  private long latestCutoff = Long.MIN_VALUE;
  private long oldest = Long.MIN_VALUE;
  private long horizon = Long.MAX_VALUE;

  public Output(Partitioner partitioner, Runnable onLarge) {
    this.partitioner = partitioner;
    this.onLarge = onLarge;
    rows = new RowsBuilder(partitioner);
  }

  /** The array in which to write the next key and values, at {@link #end}. */
  public byte[] reserveRow() {
    if (rows.heapBytes() > Limits.LARGE_BYTES) {
      onLarge.run();
    }
    return rows.reserve(ROW_ROOM_BYTES);
  }

  public Effort effort() {
    return effort;
  }

  /** Lets this request's rows pass {@link Limits#ROWS_BYTES}, if no region's do. */
  public void allowRows(int bytes) {
    rowsBytesMax = bytes;
  }

  /**
   * Makes the limit of {@link #allowRows} one on their memory, in which alike keys are abridged.
   *
   * @param packs whether a region's share counts with its keys {@linkplain RoutedRows#packsKeys
   *     packed}
   */
  public void allowAbridging(boolean packs) {
    mayBeAbridged = true;
    mayBePacked = packs;
    rows.allowAbridging();
  }

  /** Lets this request have more causes. Those past the usual number are kept brief. */
  public void allowCauses(int count) {
    causesMax = count;
  }

  public int end() {
    return rows.end();
  }

  /** The partition label that a key would hold first, or none if whole keys are partitioned. */
  public String firstPartitionLabel() {
    return partitioner.partitionBy().stream().min(Keys.NAME_ORDER).orElse("");
  }

  /** Whether a label chooses a row's region, or names its replica. */
  boolean isRouting(String label) {
    return label.equals(replicaLabel) || partitioner.partitionBy().contains(label);
  }

  public void setReplicaLabel(String name) {
    replicaLabel = name;
    rows.setReplicaLabel(name);
  }

  public String replicaLabel() {
    return replicaLabel;
  }

  /** The schema of these metrics, with their first word stored once if they all share it. */
  public static Schema schemaOf(List<String> names) {
    String prefix = names.getLast().substring(0, names.getLast().indexOf('_') + 1);
    int shared = names.stream().allMatch(name -> name.startsWith(prefix)) ? prefix.length() : 0;
    return Schema.of(
        prefix.substring(0, shared), names.stream().map(name -> name.substring(shared)).toList());
  }

  /** See {@link RowsBuilder#addKey}. */
  public void addKey(int length, int beforePartitionLabels) {
    rows.addKey(length, beforePartitionLabels);
  }

  /** See {@link RowsBuilder#addSentKey}. */
  public void addSentKey(int offset, int length, KeyDigest known) {
    rows.addSentKey(offset, length, known);
  }

  /** See {@link RowsBuilder#indexOf}. */
  public int indexOf(Schema schema) {
    return rows.indexOf(schema);
  }

  /** See {@link RowsBuilder#addSamples}. */
  public void addSamples(Samples samples, int from, int to) {
    effort.spell(rows.addSamples(samples, from, to));
    rowCount += to - from;
    checkLimits();
  }

  public KeyDigest lastKey() {
    return rows.key();
  }

  /** See {@link RowsBuilder#keyHasRow}. */
  public boolean lastKeyHasRow() {
    return rows.keyHasRow();
  }

  /** See {@link RowsBuilder#addRow}. */
  public void addRow(Schema schema, int values, long nanos, int length) {
    rows.addRow(schema, values, nanos, length);
    countRow();
  }

  /** See {@link RowsBuilder#add}. */
  void add(Schema schema, int values, Slice key, long nanos, Slice encoded) {
    reserveRow();
    rows.add(schema, values, key, nanos, encoded);
    countRow();
  }

  private void countRow() {
    if (rows.sharesKey()) {
      effort.spell(rows.key().length());
    }
    rowCount++;
    checkLimits();
  }

  private void checkLimits() {
    int spelledMax = mayBeAbridged ? Limits.SPELLED_BYTES : rowsBytesMax;
    if (mayBeAbridged && rows.heapBytes() > rowsBytesMax) {
      throw BodyException.overLimit("the memory for the request's rows", rowsBytesMax, "bytes");
    } else if (rows.batchBytes() > spelledMax) {
      throw BodyException.overLimit(
          "the request, with each row's labels and names spelled out,", spelledMax, "bytes");
    } else if (rowCount > Limits.ROWS) {
      throw BodyException.overLimit("the request", Limits.ROWS, "rows");
    }
  }

  public void setExpiry(Expiry next) {
    cutoffs = new SeriesCutoffs(next);
    oldest = next.oldest();
    latestCutoff = Math.max(oldest, next.latestCutoff());
    horizon = next.horizon();
  }

  /** Whether a point at this time needs {@link #whyUntimely}. Nearly none does. */
  public boolean mayBeUntimely(long nanos) {
    return nanos < latestCutoff || nanos > horizon;
  }

  /** Whether any point of a row needs {@link #whyUntimely}. Its key is looked at only once. */
  public boolean hasUntimely(Schema schema, byte[] key, int offset, int length, long nanos) {
    return nanos > horizon
        || (nanos < latestCutoff
            && (nanos < oldest || nanos < cutoffs.latestOf(schema, key, offset, length)));
  }

  /**
   * Says so if a point is past its series' retention, too old or too far ahead, and is otherwise
   * null.
   */
  public @Nullable String whyUntimely(
      String metric, byte[] key, int offset, int length, long nanos) {
    if (nanos > horizon) {
      return rejected >= CAUSES_KEPT
          ? "too far ahead"
          : "%s at %s is too far ahead, as max_future allows up to %s; check the clock and precision"
              .formatted(metric, Instant.EPOCH.plusNanos(nanos), Instant.EPOCH.plusNanos(horizon));
    } else if (nanos < oldest) {
      return rejected >= CAUSES_KEPT
          ? "too old"
          : "%s at %s is too old, as this token's max_age or closed_through allows times from %s"
              .formatted(metric, Instant.EPOCH.plusNanos(nanos), Instant.EPOCH.plusNanos(oldest));
    }
    Expiry.Closed closed = cutoffs.closedAround(nanos, metric, key, offset, length);
    if (closed == null) {
      return null;
    }
    long cutoff = closed.expiredBefore();
    if (nanos >= cutoff && !closed.rolledUp().test(nanos)) {
      return null;
    } else if (nanos >= cutoff) {
      return rejected >= CAUSES_KEPT
          ? "may be rolled up"
          : "%s at %s may be rolled up by a former rule of retention, and rollups take no points"
              .formatted(metric, Instant.EPOCH.plusNanos(nanos));
    }
    // Only the first causes are shown in full, and a body may hold millions of such points.
    return rejected >= CAUSES_KEPT
        ? "past retention"
        : "%s at %s is past retention, which keeps it from %s"
            .formatted(metric, Instant.EPOCH.plusNanos(nanos), Instant.EPOCH.plusNanos(cutoff));
  }

  /** Counts a rejection, and says whether {@link #explain} should follow. */
  public boolean reject() {
    effort.step();
    return ++rejected <= causesMax;
  }

  public void explain(String cause) {
    boolean cut = causes.size() >= CAUSES_KEPT && cause.length() > BRIEF_CAUSE_CHARACTERS;
    causes.add(
        cut ? cause.substring(0, cause.offsetByCodePoints(BRIEF_CAUSE_CHARACTERS + 1, -1)) : cause);
  }

  public int rowCount() {
    return rowCount;
  }

  public Parsed build() {
    return checked(rows.build());
  }

  /** See {@link RowsBuilder#build(byte[], UnaryOperator)}. */
  public Parsed build(byte[] body, UnaryOperator<Slice> parseKey) {
    return checked(rows.build(body, parseKey));
  }

  private Parsed checked(RoutedRows built) {
    if (rows.batchBytes() > Limits.ROWS_BYTES) {
      built = mayBePacked ? built.withPackedKeys(true) : built;
      RegionShares.check(built, partitioner, effort);
    }
    return new Parsed(built, rejected, List.copyOf(causes));
  }

  /** Forgets the request's rows, and keeps what it is allowed. */
  void resetRows() {
    rows.reset();
    rowCount = 0;
    if (mayBeAbridged) {
      rows.allowAbridging();
    }
  }

  public void reset() {
    effort.reset();
    causesMax = CAUSES_KEPT;
    rowsBytesMax = Limits.ROWS_BYTES;
    mayBeAbridged = false;
    mayBePacked = false;
    rows.reset();
    causes.clear();
    rowCount = 0;
    rejected = 0;
  }
}
