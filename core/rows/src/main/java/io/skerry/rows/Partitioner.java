package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.Splits;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Chooses a row's region. Regions own equal ranges of a hash of the partition labels, or of all
 * labels if a row has none of those. Stored data depends on this function, so it must never change.
 * Safe to share between threads.
 */
public final class Partitioner {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final int regions;
  private final List<String> partitionBy;
  private final byte[][] names;
  private final Digests digests;

  /** Rows without partition labels take this many of the first partitions, or else only 0. */
  private volatile long spread;

  public Partitioner(ClusterSpec cluster) {
    this(cluster, new Digests(0));
  }

  /** For a gateway, whose parsers make the digests that it numbers keys by. */
  public Partitioner(ClusterSpec cluster, Digests digests) {
    this(cluster.regions(), cluster.partitionBy(), false, digests);
  }

  /**
   * As in a new cluster. With no labels named, the whole key is hashed, but for a replica's mark.
   */
  public Partitioner(int regions, List<String> partitionBy) {
    this(regions, partitionBy, true, new Digests(0));
  }

  private Partitioner(int regions, List<String> partitionBy, boolean spreads, Digests digests) {
    spread = spreads || partitionBy.isEmpty() ? Splits.ALL_PARTITIONS : 0;
    this.digests = digests;
    this.regions = regions;
    this.partitionBy = List.copyOf(partitionBy);
    names =
        partitionBy.stream().distinct().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  /** A stable hash of bytes. Within one region the high bits of keys' hashes are alike. */
  public static long hash(byte[] array, int offset, int length) {
    return HASHER.hashBytesToLong(array, offset, length);
  }

  public List<String> partitionBy() {
    return partitionBy;
  }

  public Digests digests() {
    return digests;
  }

  public int regions() {
    return regions;
  }

  /** Takes in {@link Splits#spread}. */
  public void spreadOver(long partitions) {
    if (spread == 0) {
      spread = partitions;
    }
  }

  /** Whether rows without partition labels have begun to spread. */
  public boolean spreads() {
    return spread != 0;
  }

  /** The high half of the hash of a key's partition labels, to be read as unsigned. */
  public int partitionOf(byte[] array, int keyOffset, int keyLength) {
    return partitionOf(array, keyOffset, keyLength, 0);
  }

  /** The same, for a key whose first so many bytes are known to hold no partition label. */
  int partitionOf(byte[] array, int keyOffset, int keyLength, int skip) {
    long hash = hashPartitionLabels(array, keyOffset + skip, keyOffset + keyLength);
    if (hash == 0) {
      int length = ReplicaMarks.seriesLength(array, keyOffset, keyLength);
      hash = (hash(array, keyOffset, length) >>> 32) * spread;
    }
    return (int) (hash >>> 32);
  }

  public int partitionOf(Slice key) {
    return partitionOf(key.array(), key.offset(), key.length());
  }

  /** The region among those that the cluster was formatted with. It may have been split since. */
  public int regionOf(int partition) {
    return (int) ((Integer.toUnsignedLong(partition) * regions) >>> 32);
  }

  public int regionOf(byte[] array, int keyOffset, int keyLength) {
    return regionOf(partitionOf(array, keyOffset, keyLength));
  }

  public int regionOf(Slice key) {
    return regionOf(key.array(), key.offset(), key.length());
  }

  /** The region of the series with exactly these labels, the metric name left out. */
  public int regionOf(Map<String, String> labels) {
    return regionOf(Keys.encode(labels));
  }

  /**
   * The one region that can hold series with these label values, where an empty value means that
   * the label is absent. There is none unless partition labels are named, all are given, and one is
   * present.
   */
  public OptionalInt regionMatching(Map<String, String> equalities) {
    return equalities.keySet().containsAll(partitionBy)
            && partitionBy.stream().anyMatch(name -> !"".equals(equalities.get(name)))
            && !partitionBy.contains("__name__")
        ? OptionalInt.of(regionOf(equalities))
        : OptionalInt.empty();
  }

  /** Whether partition labels are named and a key has none of them. */
  public boolean lacksPartitionLabels(Slice key) {
    return names.length > 0 && hashPartitionLabels(key.array(), key.offset(), key.end()) == 0;
  }

  private long hashPartitionLabels(byte[] array, int position, int end) {
    long hash = 0;
    int missing = names.length;
    while (position < end && missing > 0) {
      int label = position;
      int name = Keys.textStart(array, label);
      int nameEnd = Keys.textEnd(array, label);
      position = Keys.textEnd(array, nameEnd);
      for (byte[] wanted : names) {
        if (wanted.length == nameEnd - name && isAt(wanted, array, name)) {
          hash = 31 * hash + hash(array, label, position - label);
          missing--;
        }
      }
    }
    return hash;
  }

  /** For a few bytes this is quicker than a call of {@code Arrays.equals}. */
  private static boolean isAt(byte[] name, byte[] array, int offset) {
    int same = 0;
    while (same < name.length && name[same] == array[offset + same]) {
      same++;
    }
    return same == name.length;
  }
}
