package io.skerry.ingest.otlp;

import com.dynatrace.hash4j.hashing.Hashing;
import io.skerry.base.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds two metrics of one resource and scope that get one name, anywhere in a request. With exact
 * names they can differ only in their unit or kind, as a gauge in seconds and one in milliseconds.
 */
final class OtlpNamesakes {
  /** A metric's hash, and the names of its series with theirs. Many resources repeat one. */
  static final class Claim {
    private final int metric;
    private final List<String> names;
    private final long[] hashes;

    Claim(int metricHash, List<String> names) {
      metric = metricHash & Integer.MAX_VALUE;
      this.names = names;
      hashes = names.stream().mapToLong(Hashing.xxh3_64()::hashCharsToLong).toArray();
    }
  }

  /** As many as a request can hold at 64 bytes a metric. Further ones are not compared. */
  private static final int NAMES_MAX = 1 << 17;

  /** By a scope's hash and a name, the hash of the metric that had it first. */
  private final TextTable firsts = new TextTable();

  private final ByteWriter entry = new ByteWriter();
  private long scope;

  /** Takes a hash of the labels of the resource and the scope. */
  void beginScope(long hash) {
    scope = hash;
  }

  /** Returns one of a metric's names that another has taken, or else takes them and gives null. */
  @Nullable String take(Claim claim) {
    int[] places = new int[firsts.size() < NAMES_MAX ? claim.hashes.length : 0];
    for (int index = 0; index < places.length; index++) {
      entry.reset();
      entry.writeLong(31 * scope + claim.hashes[index]);
      places[index] = firsts.entryOf(entry.slice());
      int first = firsts.get(places[index]);
      if (first != TextTable.ABSENT && first != claim.metric) {
        return claim.names.get(index);
      }
    }
    for (int place : places) {
      firsts.set(place, claim.metric);
    }
    return null;
  }
}
