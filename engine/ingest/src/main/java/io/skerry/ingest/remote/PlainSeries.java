package io.skerry.ingest.remote;

import static io.skerry.ingest.body.Protobuf.FIXED_64;
import static io.skerry.ingest.body.Protobuf.SIZED;
import static io.skerry.ingest.body.Protobuf.VARINT;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Digests;
import io.skerry.rows.KeyDigest;
import io.skerry.rows.NumberCache;
import io.skerry.rows.Samples;
import io.skerry.rows.Searches;

/**
 * A run of remote write 1.0's series that look as nearly all are sent: the metric name, other
 * labels, and one sample. Their labels are hashed unread, and looked up in a {@link NumberCache}
 * together, so that the cache misses overlap.
 *
 * <p>The sample is found from the series' end, which is a guess. It is right for every series that
 * is known, since a key goes by the hash of such bytes only if they were parsed as whole labels.
 */
final class PlainSeries {
  static final int SERIES = 1 << 3 | SIZED;
  static final int SAMPLE = 2 << 3 | SIZED;
  static final int SAMPLE_VALUE = 1 << 3 | FIXED_64;
  static final int SAMPLE_TIME = 2 << 3 | VARINT;

  private static final int RUN_MAX = Searches.COUNT_MAX;

  /** A tag, and milliseconds from 1971 to 2109. Of these bytes, the tag and the varint's marks. */
  private static final int TIME_BYTES = 7;

  private static final long TIME_MASK = 0x80_80_80_80_80_80_FFL;
  private static final long TIME_HEAD = 0x00_80_80_80_80_80_00L | SAMPLE_TIME;
  private static final long TIME_BITS = 0x7F_7F_7F_7F_7F_7F_00L;

  private static final int VALUE_BYTES = 1 + Long.BYTES;
  private static final int SAMPLE_HEAD =
      SAMPLE_VALUE << 16 | (VALUE_BYTES + TIME_BYTES) << 8 | SAMPLE;

  /** Senders leave out a value of zero. */
  private static final int ZERO_SAMPLE_HEAD = TIME_BYTES << 8 | SAMPLE;

  /** The bytes of the first label before its value. */
  private static final int METRIC_AT = 6 + Long.BYTES;

  private static final int METRIC_HEAD_MASK = PlainLabel.HEAD_MASK | 0xFF << 24;
  private static final int METRIC_HEAD = PlainLabel.HEAD | Long.BYTES << 24;

  private final Digests digests;
  private NumberCache known = new NumberCache((_, _) -> false);
  private byte[] text = Slice.EMPTY.array();

  /** Of each series, the search for its labels and where those are. The rest is for its writer. */
  final Samples columns = new Samples();

  private final Searches keys = columns.keys;

  // For each series, where its fields, its other labels and its sample start, and where it ends.
  private final int[] starts = new int[RUN_MAX];
  private final int[] labels = columns.keyStarts;
  private final int[] samples = columns.keyEnds;
  private final int[] ends = new int[RUN_MAX];

  private final long[] hash = new long[Digests.WORDS];
  private final long[] contextHash = new long[Digests.WORDS];

  PlainSeries(Digests digests) {
    this.digests = digests;
  }

  /** The context is all besides a series' own labels that decides its key. */
  void beginRequest(byte[] body, NumberCache table, Slice context) {
    text = body;
    known = table;
    digests.putText(context.array(), context.offset(), context.length(), contextHash, 0);
  }

  /** Takes in the run of series that starts with a field of the request, and returns its length. */
  int scan(int position, int limit) {
    int count = 0;
    keys.clear();
    while (count < RUN_MAX && position < limit && frame(count, position, limit)) {
      digests.putText(text, labels[count], samples[count] - labels[count], hash, 0);
      keys.add(hash[0] ^ contextHash[0], hash[1] - contextHash[1]);
      position = ends[count++];
    }
    known.warm(keys);
    known.find(keys);
    return count;
  }

  /** Notes the parts of a series of under 16 KiB, and says whether it looks plain. */
  private boolean frame(int series, int position, int limit) {
    byte[] text = this.text;
    int head = Bytes.getInt(text, position);
    int isLong = head >>> 15 & 1;
    int start = position + 2 + isLong;
    int length = (head >>> 8 & 0x7F) | ((head >>> 9) & (0xFF << 7) & -isLong);
    if ((head & 0xFF) != SERIES || length >>> 14 != 0 || length > limit - start) {
      return false;
    }
    int end = start + length;
    int first = Bytes.getInt(text, start);
    int second = start + 2 + (first >>> 8 & 0xFF);
    int metricLength = second - start - METRIC_AT;
    int time = end - TIME_BYTES;
    if ((first & METRIC_HEAD_MASK) != METRIC_HEAD
        || metricLength <= 0
        || time < second
        || Bytes.getLong(text, start + 4) != LabelReader.METRIC_LABEL
        || (Bytes.getInt(text, start + METRIC_AT - 2) & 0xFFFF)
            != PlainLabel.valueHead(metricLength)
        || (Bytes.getLong(text, time) & TIME_MASK) != TIME_HEAD) {
      return false;
    }
    int sample = time - VALUE_BYTES - 2;
    if ((Bytes.getInt(text, sample) & 0xFFFFFF) != SAMPLE_HEAD) {
      sample = time - 2;
      if ((Bytes.getInt(text, sample) & 0xFFFF) != ZERO_SAMPLE_HEAD) {
        return false;
      }
    }
    starts[series] = start;
    labels[series] = second;
    samples[series] = sample;
    ends[series] = end;
    return sample > second;
  }

  /** Says whether a series' labels are known, and if so fills in their key's digest. */
  boolean find(int series, KeyDigest key) {
    keys.putKey(series, key);
    return isKnown(series);
  }

  /** The next series whose labels are not known, or may be those of a neighbour. */
  int endOfLone(int first) {
    int series = first;
    while (series > 0
        && series < keys.count() - 1
        && keys.low(series) != keys.low(series - 1)
        && keys.low(series) != keys.low(series + 1)
        && isKnown(series)) {
      series++;
    }
    return series;
  }

  /** A key that had the first partition may have another by now. */
  private boolean isKnown(int series) {
    return keys.home(series) != 0;
  }

  /**
   * Has a key go by the hash of the series' labels as they were sent. Call it only if parsing found
   * nothing but sound labels before the {@link #sample}.
   */
  void nameBySentLabels(int series, KeyDigest key) {
    key.setHash(keys.low(series), keys.high(series), key.length());
    key.entry =
        keys.entry(series) == NumberCache.UNKNOWN ? NumberCache.NOT_FOUND : NumberCache.UNKNOWN;
  }

  int start(int series) {
    return starts[series];
  }

  /** The metric's name ends where the {@link #labels} start. */
  int metric(int series) {
    return starts[series] + METRIC_AT;
  }

  int labels(int series) {
    return labels[series];
  }

  int sample(int series) {
    return samples[series];
  }

  int end(int series) {
    return ends[series];
  }

  long valueBits(int series) {
    long hasValue = (samples[series] + 2L + TIME_BYTES - ends[series]) >> 63;
    return Bytes.getLong(text, samples[series] + 3) & hasValue;
  }

  long millis(int series) {
    return Long.compress(Bytes.getLong(text, ends[series] - TIME_BYTES), TIME_BITS);
  }
}
