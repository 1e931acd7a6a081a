package io.skerry.ingest.output;

import io.skerry.ingest.request.Expiry;
import io.skerry.rows.Schema;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cutoffs of one request's late points. Neighbouring points mostly share their key, so it
 * tries the rules once for each run of them, and not for each field or sample.
 */
final class SeriesCutoffs {
  private static final int SCHEMAS_KEPT = 64;
  private static final int NAME_CHARACTERS_KEPT = 1 << 20;

  /** A schema's names, which are costly to spell out, and whether a rule singles out any. */
  private record Names(List<String> list, boolean singledOut) {}

  private final Expiry expiry;
  private final Map<Schema, Names> namesOf = new HashMap<>();

  private int nameCharacters;
  private byte[] key = {};

  /** Negative before the first key. */
  private int keyLength = -1;

  private boolean keySingledOut;

  /** The last metric whose cutoff was found with this key. */
  private @Nullable String metric;

  private long cutoff;

  /** That of the same series, once it was needed. */
  private Expiry.@Nullable Closed closed;

  SeriesCutoffs(Expiry expiry) {
    this.expiry = expiry;
  }

  /** Null if the time is not before the series' cutoff. */
  Expiry.@Nullable Closed closedAround(
      long nanos, String name, byte[] bytes, int offset, int length) {
    moveTo(bytes, offset, length);
    if (nanos >= of(name)) {
      return null;
    } else if (closed == null) {
      closed = expiry.closedBefore(cutoff, name, key, 0, keyLength);
    }
    return closed;
  }

  /** The latest cutoff among the series of one row. */
  long latestOf(Schema schema, byte[] bytes, int offset, int length) {
    moveTo(bytes, offset, length);
    Names names = namesOf(schema);
    if (!keySingledOut && !names.singledOut) {
      return expiry.ordinaryCutoff();
    }
    long latest = Long.MIN_VALUE;
    for (String name : names.list) {
      latest = Math.max(latest, of(name));
    }
    return latest;
  }

  private long of(String name) {
    if (!name.equals(metric)) {
      metric = name;
      closed = null;
      cutoff =
          keySingledOut || expiry.singlesOutMetric(name)
              ? expiry.cutoff(name, key, 0, keyLength)
              : expiry.ordinaryCutoff();
    }
    return cutoff;
  }

  private void moveTo(byte[] bytes, int offset, int length) {
    if (length != keyLength || !Arrays.equals(key, 0, length, bytes, offset, offset + length)) {
      key = length <= key.length ? key : new byte[2 * length];
      System.arraycopy(bytes, offset, key, 0, length);
      keyLength = length;
      keySingledOut = expiry.singlesOutKey(bytes, offset, length);
      metric = null;
    }
  }

  private Names namesOf(Schema schema) {
    Names names = namesOf.get(schema);
    if (names == null) {
      if (namesOf.size() == SCHEMAS_KEPT || nameCharacters > NAME_CHARACTERS_KEPT) {
        namesOf.clear();
        nameCharacters = 0;
      }
      List<String> list = schema.names();
      nameCharacters += list.stream().mapToInt(String::length).sum();
      names = new Names(list, list.stream().anyMatch(expiry::singlesOutMetric));
      namesOf.put(schema, names);
    }
    return names;
  }
}
