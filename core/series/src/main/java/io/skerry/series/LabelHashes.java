package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.function.LongConsumer;

/**
 * The hashes that summaries and filters hold of a series: one for each label's name, one for each
 * name with its value, and one for the metric. They are stored and sent, so they must never change.
 */
public final class LabelHashes {
  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final long METRIC_NAME = ofName(Labels.METRIC_NAME.getBytes(UTF_8));

  private LabelHashes() {}

  /** Gives the hashes of a {@link LabelKeys label key}. */
  public static void ofKey(byte[] key, int offset, int length, LongConsumer hashes) {
    for (int position = offset; position < offset + length; ) {
      long name = LabelKeys.spanAt(key, position);
      long value = LabelKeys.spanAt(key, LabelKeys.end(name));
      long nameHash = ofSpan(key, name);
      hashes.accept(nameHash);
      hashes.accept(HASHER.hashLongLongToLong(nameHash, ofSpan(key, value)));
      position = LabelKeys.end(value);
    }
  }

  public static long ofMetric(byte[] name, int offset, int length) {
    return HASHER.hashLongLongToLong(METRIC_NAME, HASHER.hashBytesToLong(name, offset, length));
  }

  static long ofName(byte[] name) {
    return HASHER.hashBytesToLong(name);
  }

  static long ofLabel(byte[] name, byte[] value) {
    return HASHER.hashLongLongToLong(ofName(name), HASHER.hashBytesToLong(value));
  }

  private static long ofSpan(byte[] key, long span) {
    int start = LabelKeys.start(span);
    return HASHER.hashBytesToLong(key, start, LabelKeys.end(span) - start);
  }
}
