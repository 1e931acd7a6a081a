package io.skerry.ingest.otlp;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.output.PointWriter;
import io.skerry.ingest.output.PointWriter.Flaw;
import io.skerry.ingest.request.Limits;
import io.skerry.rows.Partitioner;
import io.skerry.rows.Rows;
import io.skerry.rows.Values;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes the series of OTLP's data points. A point's labels come, in falling order of rank, from the
 * request, the service, its bucket or quantile, its own attributes, its scope and its resource.
 */
final class OtlpSeries {
  private static final String TARGET_INFO = "target_info";

  /** A metric's name, and the names of the series of a distribution. */
  record Names(String plain, String count, String sum, String bucket) {
    Names(String name) {
      this(name, name + "_count", name + "_sum", name + "_bucket");
    }
  }

  /** No attributes of this size on the wire have texts that fit a key. */
  private static final int ATTRIBUTES_BYTES_MAX = 16 * Rows.MAX_KEY_BYTES;

  private final PointWriter points;
  private final OtlpRows rows;
  private final OtlpAttributes attributes;
  private final LabelSet request;
  private final long lookbackNanos;
  private final byte[] value = new byte[Values.MAX_NUMBER_BYTES];
  private final BucketKeys buckets = new BucketKeys("le");
  private final BucketKeys quantiles = new BucketKeys("quantile");
  private final ByteWriter sent = new ByteWriter();
  private int scopeNumber;

  /** Which metric had each series first. */
  private final OtlpNamesakes owners = new OtlpNamesakes();

  private OtlpNamesakes.@Nullable Claim claim;
  private Repeats repeats = Repeats.NONE;

  /** The current point's attributes, and its labels once they have been needed. */
  private Slice pointAttributes = Slice.EMPTY;

  private int attributeTag;
  private @Nullable LabelSet pointLabels;

  private OtlpResource resource = OtlpResource.NONE;
  private LabelSet scopeAndResource = LabelSet.NONE;

  /** The times of the current resource's points, of which neighbours differ. */
  private long[] times = new long[16];

  private int timeCount;

  OtlpSeries(
      PointWriter points,
      OtlpRows rows,
      OtlpAttributes attributes,
      LabelSet request,
      long lookbackNanos) {
    this.points = points;
    this.rows = rows;
    this.attributes = attributes;
    this.request = request;
    this.lookbackNanos = lookbackNanos;
  }

  /** Throws if the resource is too large for its {@code target_info}. */
  void beginResource(OtlpResource next) throws Flaw {
    resource = next;
    if (next.onInfo().size() > next.onSeries().size()) {
      keyOf(next.onInfo());
    }
  }

  /** Throws if no point of the scope could be stored. */
  void beginScope(LabelSet scope) throws Flaw {
    points.effort().spell(resource.onSeries().keyLength());
    scopeAndResource = scope.over(resource.onSeries());
    if (scopeAndResource.size() > Limits.LABELS) {
      throw new Flaw(Output.TOO_MANY_LABELS);
    }
    scopeNumber++;
  }

  /**
   * Takes what holds for the points that follow.
   *
   * @param translated its names, if another metric's can be the same
   * @param ofTimes which of them need {@link OtlpPoint#dateByValue}
   */
  void beginMetric(OtlpNamesakes.@Nullable Claim translated, Repeats ofTimes) {
    claim = translated;
    repeats = ofTimes;
  }

  void addNumber(Names names, OtlpPoint point) throws Flaw {
    int group = begin(point, OtlpPoint.NUMBER_ATTRIBUTES);
    if (point.isInteger) {
      add(group, names.plain, point, Values.putInteger(value, 0, point.value));
    } else if (point.hasValue || point.stale) {
      addFloat(group, names.plain, point, point.value);
    } else {
      throw new Flaw("a point has no value");
    }
  }

  void addHistogram(Names names, OtlpPoint point) throws Flaw {
    int count = point.bounds.count();
    // Micrometer's long task timers leave out the last bucket, which the point's count implies.
    if (!point.stale && point.amounts.count() != count + 1 && point.amounts.count() != count) {
      throw new Flaw("a histogram must have one bucket more than it has bounds");
    }
    int plain = begin(point, OtlpPoint.HISTOGRAM_ATTRIBUTES);
    beginBounds(buckets, names.bucket, plain, point);
    checkBound(buckets, names.bucket, Double.POSITIVE_INFINITY, point.nanos);
    // A point without a recorded value need not have a sum, and must end that series all the same.
    boolean hasSum = point.hasValue || point.stale;
    if (hasSum) {
      points.checkIsTimely(names.sum, rows.key(plain), point.nanos);
    }
    addCount(plain, names.count, point, point.count);
    if (hasSum) {
      addFloat(plain, names.sum, point, point.value);
    }
    long cumulative = 0;
    for (int index = 0; index < count; index++) {
      cumulative += point.stale ? 0 : point.amounts.get(index);
      double bound = point.bounds.getFloat(index);
      // The next bucket has this one's count too, and would seem to replace it.
      if (bound
          != (index + 1 < count ? point.bounds.getFloat(index + 1) : Double.POSITIVE_INFINITY)) {
        addCount(boundGroup(buckets, bound), names.bucket, point, cumulative);
      }
    }
    int last = boundGroup(buckets, Double.POSITIVE_INFINITY);
    addCount(last, names.bucket, point, point.count);
  }

  void addSummary(Names names, OtlpPoint point) throws Flaw {
    int plain = begin(point, OtlpPoint.SUMMARY_ATTRIBUTES);
    beginBounds(quantiles, names.plain, plain, point);
    points.checkIsTimely(names.sum, rows.key(plain), point.nanos);
    addCount(plain, names.count, point, point.count);
    addFloat(plain, names.sum, point, point.value);
    for (int index = 0; index < point.bounds.count(); index++) {
      int quantile = boundGroup(quantiles, point.bounds.getFloat(index));
      addFloat(quantile, names.plain, point, point.amounts.get(index));
    }
  }

  /**
   * Adds {@code target_info}, at every half lookback from the resource's first point and at its
   * last. It skips the times at which no query sees any point, since a wrong clock would otherwise
   * cause millions of samples.
   */
  void endResource() {
    if (timeCount > 0 && resource.hasInfo()) {
      addTargetInfos();
    }
    timeCount = 0;
  }

  private void addTargetInfos() {
    Arrays.sort(times, 0, timeCount);
    long step = Math.max(1, lookbackNanos / 2);
    long last = times[timeCount - 1];
    long written = -1;
    for (int index = 0; index < timeCount; index++) {
      long first = (times[index] - times[0]) / step;
      long until = Math.min(first + 2, Math.ceilDiv(last - times[0], step) - 1);
      for (long sample = Math.max(first, written + 1); sample <= until; written = sample++) {
        addTargetInfo(times[0] + sample * step);
      }
    }
    addTargetInfo(last);
  }

  private void addTargetInfo(long nanos) {
    flushIfFull();
    try {
      rows.beginAddedPoint();
      store(
          rows.group(keyOf(resource.onInfo())), TARGET_INFO, nanos, Values.putDouble(value, 0, 1));
    } catch (Flaw _) {
      // Only its own retention can refuse it. It is no point of the sender's, so none is lost.
    }
  }

  /** Starts a data point, and returns the group of its labels. */
  private int begin(OtlpPoint point, int tag) throws Flaw {
    if (point.nanos <= 0 || point.nanos == Limits.TIMESTAMP) {
      throw new Flaw(point.nanos == 0 ? "a point has no timestamp" : Output.TIME_OUT_OF_RANGE);
    } else if (point.bounds.count() > Limits.BUCKETS) {
      throw new Flaw("a point has over " + Limits.BUCKETS + " bounds or quantiles");
    }
    if (point.attributes().length() > ATTRIBUTES_BYTES_MAX) {
      throw new Flaw(Output.KEY_TOO_LARGE);
    }
    rows.beginPoint();
    pointAttributes = point.attributes();
    attributeTag = tag;
    pointLabels = null;
    point.dateByValue(repeats);
    int group = pointGroup();
    if (claim != null && !point.stale) {
      checkOwner(claim, rows.key(group));
    }
    return group;
  }

  private void checkOwner(OtlpNamesakes.Claim names, Slice key) throws Flaw {
    points.effort().spell(key.length());
    owners.beginScope(Partitioner.hash(key.array(), key.offset(), key.length()));
    String taken = owners.take(names);
    if (taken != null) {
      throw new Flaw("an earlier metric with these labels also becomes " + taken + "; rename one");
    }
  }

  private void flushIfFull() {
    if (rows.isFull()) {
      rows.flush(points);
    }
  }

  /** The group of the current point. It holds until another group is asked for. */
  private int pointGroup() throws Flaw {
    flushIfFull();
    sent.reset();
    sent.writeInt(scopeNumber);
    sent.writeByte(attributeTag);
    sent.write(pointAttributes);
    points.effort().spell(pointAttributes.length());
    TextTable known = rows.sentLabels();
    int entry = known.entryOf(sent.slice());
    if (known.get(entry) == TextTable.ABSENT) {
      known.set(entry, rows.group(keyOf(pointLabels())));
    }
    return known.get(entry);
  }

  /** Throws before any series of a distribution is added, if that of a bound cannot be. */
  private void beginBounds(BucketKeys keys, String name, int plain, OtlpPoint point) throws Flaw {
    keys.beginPoint(rows.key(plain));
    for (int index = 0; index < point.bounds.count(); index++) {
      checkBound(keys, name, point.bounds.getFloat(index), point.nanos);
    }
  }

  private void checkBound(BucketKeys keys, String name, double bound, long nanos) throws Flaw {
    if (!keys.takes(bound)) {
      points.checkIsTimely(name, keyOf(keys.labelOf(bound).over(pointLabels())), nanos);
    } else if (points.mayBeUntimely(nanos)) {
      Slice key = Objects.requireNonNull(keys.with(bound));
      points.effort().spell(key.length());
      points.checkIsTimely(name, key, nanos);
    }
    points.effort().step();
  }

  /** The same for one of its buckets or quantiles. */
  private int boundGroup(BucketKeys keys, double bound) throws Flaw {
    flushIfFull();
    Slice key = keys.with(bound);
    if (key == null) {
      return rows.group(keyOf(keys.labelOf(bound).over(pointLabels())));
    }
    points.effort().spell(key.length());
    return rows.group(key);
  }

  private LabelSet pointLabels() throws Flaw {
    if (pointLabels == null) {
      attributes.read(pointAttributes, attributeTag);
      pointLabels = attributes.labels().over(scopeAndResource);
    }
    return pointLabels;
  }

  private Slice keyOf(LabelSet labels) throws Flaw {
    LabelSet own = resource.service().over(labels);
    points.effort().spell(Math.min(own.keyLength(), Rows.MAX_KEY_BYTES));
    if (own.size() > Limits.LABELS) {
      throw new Flaw(Output.TOO_MANY_LABELS);
    }
    return request.over(own).key();
  }

  private void addCount(int group, String name, OtlpPoint point, long count) throws Flaw {
    add(group, name, point, Values.putUnsigned(value, 0, count));
  }

  private void addFloat(int group, String name, OtlpPoint point, long bits) throws Flaw {
    add(group, name, point, Values.putSentBits(value, 0, bits));
  }

  private void add(int group, String name, OtlpPoint point, int valueLength) throws Flaw {
    int length = point.stale ? Values.putDouble(value, 0, PointWriter.STALE) : valueLength;
    store(group, name, point.nanos, length);
    if (timeCount == 0 || times[timeCount - 1] != point.nanos) {
      if (timeCount == times.length) {
        times = Arrays.copyOf(times, 2 * timeCount);
      }
      times[timeCount++] = point.nanos;
    }
  }

  private void store(int group, String name, long nanos, int valueLength) throws Flaw {
    points.checkIsTimely(name, rows.key(group), nanos);
    rows.add(group, name, nanos, value, valueLength);
  }
}
