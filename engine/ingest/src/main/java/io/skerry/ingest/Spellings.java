package io.skerry.ingest;

import io.skerry.rows.Partitioner;
import io.skerry.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds one point that a request spells in two ways. A metric is named {@code measurement_field},
 * so {@code grid_power max} and {@code grid power_max} are one series, and the later value would
 * silently replace the earlier.
 *
 * <p>Names are compared once for each schema. Only lines with a name that has been seen in two
 * spellings are compared point by point. A spelling is known by the length of its measurement.
 */
final class Spellings {
  /** A metric name that has been seen in two spellings, and the spelling in one schema. */
  record Ambiguous(String measurement, String field, long hash) {
    String name() {
      return measurement + "_" + field;
    }

    int split() {
      return measurement.length();
    }
  }

  private static final int NAMES_KEPT = 1 << 16;
  private static final int UNKNOWN = 0;
  private static final int SEVERAL = -1;

  private Table names = new Table();
  private Table points = new Table();
  private boolean newlyAmbiguous;

  /**
   * Returns true if what was said of earlier schemas is out of date, so they must be made again.
   */
  boolean beginRequest() {
    if (points.size > 0) {
      points = new Table();
    }
    if (newlyAmbiguous) {
      newlyAmbiguous = false;
      return true;
    } else if (names.size > NAMES_KEPT) {
      names = new Table();
      return true;
    }
    return false;
  }

  /** Whether a name turned ambiguous in this request, so that earlier lines went unchecked. */
  boolean newlyAmbiguous() {
    return newlyAmbiguous;
  }

  /** Notes a new schema's names, and returns the ambiguous ones, or null if there are none. */
  @Nullable List<Ambiguous> addSchema(String measurement, List<String> fields) {
    List<Ambiguous> ambiguous = new ArrayList<>();
    int split = measurement.length();
    long prefixHash = extend(extend(1, measurement), "_");
    for (String field : fields) {
      long hash = extend(prefixHash, field);
      int known = names.get(hash);
      if (known == UNKNOWN) {
        names.put(hash, split);
      } else if (known != split) {
        newlyAmbiguous |= known != SEVERAL;
        names.put(hash, SEVERAL);
        ambiguous.add(new Ambiguous(measurement, field, hash));
      }
    }
    return ambiguous.isEmpty() ? null : ambiguous;
  }

  /**
   * Continues a hash over more text. So a measurement is hashed once and not for each field, which
   * with long ones would be 200 times the size of the request.
   */
  private static long extend(long hash, String text) {
    for (int index = 0; index < text.length(); index++) {
      long product = (hash ^ text.charAt(index)) * 0x9e3779b97f4a7c15L;
      hash = product ^ (product >>> Integer.SIZE);
    }
    return hash;
  }

  /** Notes a row's points, unless an earlier row spelled one otherwise: then it says which. */
  @Nullable String addRow(List<Ambiguous> ambiguous, byte[] out, int body) {
    // The timestamp and the key are neighbours in a body.
    int from = Rows.keyOffset(body) - Long.BYTES;
    long row = Partitioner.hash(out, from, Rows.valuesOffset(out, body) - from);
    for (Ambiguous metric : ambiguous) {
      int earlier = points.get(row ^ metric.hash());
      if (earlier != UNKNOWN && earlier != metric.split()) {
        return "'%s' and an earlier line's '%s' both name %s, with the same tags and time"
            .formatted(spell(metric, metric.split()), spell(metric, earlier), metric.name());
      }
    }
    ambiguous.forEach(metric -> points.put(row ^ metric.hash(), metric.split()));
    return null;
  }

  private static String spell(Ambiguous metric, int split) {
    return metric.name().substring(0, split) + " " + metric.name().substring(split + 1);
  }

  /** Spellings by 64-bit hash, with no object for an entry, since a body may hold millions. */
  private static final class Table {
    private long[] hashes = new long[16];
    private short[] splits = new short[16];
    private int size;

    int get(long hash) {
      return splits[slotOf(hash)];
    }

    void put(long hash, int split) {
      int slot = slotOf(hash);
      size += splits[slot] == UNKNOWN ? 1 : 0;
      hashes[slot] = hash;
      splits[slot] = (short) split;
      if (size > hashes.length / 4 * 3) {
        grow();
      }
    }

    private int slotOf(long hash) {
      int slot = (int) hash & (hashes.length - 1);
      while (splits[slot] != UNKNOWN && hashes[slot] != hash) {
        slot = (slot + 1) & (hashes.length - 1);
      }
      return slot;
    }

    private void grow() {
      long[] oldHashes = hashes;
      short[] oldSplits = splits;
      hashes = new long[2 * oldHashes.length];
      splits = new short[hashes.length];
      size = 0;
      for (int slot = 0; slot < oldHashes.length; slot++) {
        if (oldSplits[slot] != UNKNOWN) {
          put(oldHashes[slot], oldSplits[slot]);
        }
      }
    }
  }
}
