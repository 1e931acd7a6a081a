package io.skerry.ingest.otlp;

import static io.skerry.ingest.body.Protobuf.FIXED_64;
import static io.skerry.ingest.body.Protobuf.SIZED;
import static io.skerry.ingest.body.Protobuf.VARINT;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.opentelemetry.proto.metrics.v1.DataPointFlags;
import io.opentelemetry.proto.metrics.v1.HistogramDataPoint;
import io.opentelemetry.proto.metrics.v1.NumberDataPoint;
import io.opentelemetry.proto.metrics.v1.SummaryDataPoint;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.body.Protobuf;
import java.util.Arrays;

/** The fields of the data point that was read last, of any of the three kinds that are stored. */
final class OtlpPoint {
  /** A repeated field of integers, or of the bits of floats. */
  static final class Numbers {
    private long[] values = new long[16];
    private int count;

    int count() {
      return count;
    }

    long get(int index) {
      return values[index];
    }

    double getFloat(int index) {
      return Double.longBitsToDouble(values[index]);
    }

    private void add(long value) {
      if (count == values.length) {
        values = Arrays.copyOf(values, 2 * count);
      }
      values[count++] = value;
    }
  }

  static final int NUMBER_ATTRIBUTES = NumberDataPoint.ATTRIBUTES_FIELD_NUMBER << 3 | SIZED;
  static final int HISTOGRAM_ATTRIBUTES = HistogramDataPoint.ATTRIBUTES_FIELD_NUMBER << 3 | SIZED;
  static final int SUMMARY_ATTRIBUTES = SummaryDataPoint.ATTRIBUTES_FIELD_NUMBER << 3 | SIZED;

  /** Each kind has its time in this field, and both distributions their count and sum in these. */
  private static final int TIME = NumberDataPoint.TIME_UNIX_NANO_FIELD_NUMBER << 3 | FIXED_64;

  private static final int START =
      NumberDataPoint.START_TIME_UNIX_NANO_FIELD_NUMBER << 3 | FIXED_64;
  private static final int COUNT = HistogramDataPoint.COUNT_FIELD_NUMBER << 3 | FIXED_64;
  private static final int SUM = HistogramDataPoint.SUM_FIELD_NUMBER << 3 | FIXED_64;

  private static final int AS_DOUBLE = NumberDataPoint.AS_DOUBLE_FIELD_NUMBER << 3 | FIXED_64;
  private static final int AS_INT = NumberDataPoint.AS_INT_FIELD_NUMBER << 3 | FIXED_64;
  private static final int NUMBER_FLAGS = NumberDataPoint.FLAGS_FIELD_NUMBER << 3 | VARINT;

  private static final int BUCKETS = HistogramDataPoint.BUCKET_COUNTS_FIELD_NUMBER << 3;
  private static final int BOUNDS = HistogramDataPoint.EXPLICIT_BOUNDS_FIELD_NUMBER << 3;
  private static final int HISTOGRAM_FLAGS = HistogramDataPoint.FLAGS_FIELD_NUMBER << 3 | VARINT;

  private static final int QUANTILES = SummaryDataPoint.QUANTILE_VALUES_FIELD_NUMBER << 3 | SIZED;
  private static final int SUMMARY_FLAGS = SummaryDataPoint.FLAGS_FIELD_NUMBER << 3 | VARINT;
  private static final int QUANTILE =
      SummaryDataPoint.ValueAtQuantile.QUANTILE_FIELD_NUMBER << 3 | FIXED_64;
  private static final int QUANTILE_VALUE =
      SummaryDataPoint.ValueAtQuantile.VALUE_FIELD_NUMBER << 3 | FIXED_64;

  private static final long NANOS_PER_MILLI = 1_000_000;

  private final byte[] text;
  private final Protobuf in = new Protobuf();
  private int attributesFrom;
  private int attributesTo;

  long nanos;
  private long startNanos;

  /** Whether it says that its series has ended. */
  boolean stale;

  /** A number's value or a distribution's sum: an integer, or the bits of a float. */
  long value;

  boolean hasValue;
  boolean isInteger;
  long count;

  /** A histogram's bounds and bucket counts, or a summary's quantiles and their values. */
  final Numbers bounds = new Numbers();

  final Numbers amounts = new Numbers();

  OtlpPoint(byte[] text) {
    this.text = text;
    in.reset(text);
  }

  /** The fields from its first attribute to its last. Equal bytes mean equal attributes. */
  Slice attributes() {
    return new Slice(text, attributesFrom, attributesTo - attributesFrom);
  }

  /**
   * Moves it on within its millisecond, by a hash of its numbers. A resend then replaces it, and a
   * delta with other numbers for the same time is kept beside it. No release may change the hash.
   */
  void dateByValue(Repeats repeats) {
    if (stale
        || nanos >= Long.MAX_VALUE - NANOS_PER_MILLI
        || !repeats.mayShare(startNanos, nanos)) {
      return;
    }
    HashStream64 hash = Hashing.xxh3_64().hashStream().putLong(value).putLong(count);
    hash.putLongs(amounts.values, 0, amounts.count);
    nanos += Math.floorMod(hash.getAsLong(), NANOS_PER_MILLI - nanos % NANOS_PER_MILLI);
  }

  void readNumber(int start, int end) {
    for (begin(start); in.hasField(end); ) {
      int field = in.position;
      int tag = in.readTag();
      switch (tag) {
        case NUMBER_ATTRIBUTES -> passAttribute(field, end);
        case AS_DOUBLE, AS_INT -> readValue(tag == AS_INT);
        case NUMBER_FLAGS -> readFlags();
        case TIME -> nanos = in.readFixed64();
        case START -> startNanos = in.readFixed64();
        default -> in.skip(tag, end);
      }
    }
  }

  void readHistogram(int start, int end) {
    for (begin(start); in.hasField(end); ) {
      int field = in.position;
      int tag = in.readTag();
      switch (tag) {
        case HISTOGRAM_ATTRIBUTES -> passAttribute(field, end);
        case BUCKETS | SIZED -> readPacked(amounts, in.readEnd(end));
        case BOUNDS | SIZED -> readPacked(bounds, in.readEnd(end));
        case BUCKETS | FIXED_64 -> amounts.add(in.readFixed64());
        case BOUNDS | FIXED_64 -> bounds.add(in.readFixed64());
        case HISTOGRAM_FLAGS -> readFlags();
        default -> readDistributionField(tag, end);
      }
    }
  }

  void readSummary(int start, int end) {
    for (begin(start); in.hasField(end); ) {
      int field = in.position;
      int tag = in.readTag();
      switch (tag) {
        case SUMMARY_ATTRIBUTES -> passAttribute(field, end);
        case QUANTILES -> readQuantile(in.readEnd(end));
        case SUMMARY_FLAGS -> readFlags();
        default -> readDistributionField(tag, end);
      }
    }
  }

  private void begin(int start) {
    in.position = start;
    attributesFrom = 0;
    attributesTo = 0;
    nanos = 0;
    startNanos = 0;
    stale = false;
    value = 0;
    hasValue = false;
    isInteger = false;
    count = 0;
    bounds.count = 0;
    amounts.count = 0;
  }

  private void passAttribute(int field, int end) {
    attributesFrom = attributesTo == 0 ? field : attributesFrom;
    attributesTo = in.readEnd(end);
    in.position = attributesTo;
  }

  private void readDistributionField(int tag, int end) {
    switch (tag) {
      case TIME -> nanos = in.readFixed64();
      case START -> startNanos = in.readFixed64();
      case COUNT -> count = in.readFixed64();
      case SUM -> readValue(false);
      default -> in.skip(tag, end);
    }
  }

  private void readValue(boolean integer) {
    value = in.readFixed64();
    hasValue = true;
    isInteger = integer;
  }

  private void readFlags() {
    stale = (in.readVarint() & DataPointFlags.DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK_VALUE) != 0;
  }

  private void readPacked(Numbers numbers, int end) {
    while (in.hasField(end)) {
      numbers.add(in.readFixed64());
    }
  }

  private void readQuantile(int end) {
    long quantile = 0;
    long amount = 0;
    while (in.hasField(end)) {
      int tag = in.readTag();
      switch (tag) {
        case QUANTILE -> quantile = in.readFixed64();
        case QUANTILE_VALUE -> amount = in.readFixed64();
        default -> in.skip(tag, end);
      }
    }
    bounds.add(quantile);
    amounts.add(amount);
  }
}
