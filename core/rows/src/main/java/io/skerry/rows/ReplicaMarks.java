package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Setting;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;

/**
 * The mark that ends the key of one replica's <em>copy</em> of a series. It is a label with no
 * name, which no sender can write, no selector names and no partition depends on. Its first byte is
 * zero, so in the order of keys a series' copies follow its unmarked key, with nothing between.
 */
public final class ReplicaMarks {
  /** The label in which the senders of a pair differ, or an empty text. */
  public static final Setting<String> LABEL = Setting.of("replica-label", String.class, "");

  /**
   * They tell senders apart, so none is a replica label: Prometheus' own two, the label that
   * confines a token, and the usual one for a pair.
   */
  public static final Set<String> SENDER_LABELS = Set.of("cluster", "db", "instance", "job");

  /**
   * The least {@link #INTERVAL}, and that of a cluster that set its label before 0.9.0 without one.
   */
  public static final Duration DEFAULT_INTERVAL = Duration.ofHours(1);

  /**
   * The longest interval, in milliseconds, at which reads expect a pair to poll. It is also how far
   * from a sample they look to judge it.
   */
  public static final Setting<Long> INTERVAL =
      Setting.of("replica-interval", Long.class, DEFAULT_INTERVAL.toMillis());

  /**
   * A NaN that no arithmetic gives. It is no point, but keeps the time of a sample that a write to
   * another copy has replaced.
   */
  public static final long VOID_BITS = 0x7ff0_0000_766f_6964L;

  /** No UTF-8 text has this byte, so one look clears an unmarked key. */
  private static final byte LAST = (byte) 0xFF;

  /** A claim's mark ends in this instead, which is rare. */
  private static final byte LAST_OF_CLAIM = 0;

  /** A longer name is hashed, so that a mark is never longer than the label that it replaces. */
  private static final int NAME_BYTES_MAX = 126;

  private ReplicaMarks() {}

  /** Writes a replica's mark, and returns where it ends. */
  public static int put(Slice replica, byte[] out, int at) {
    Slice name = replica.length() <= NAME_BYTES_MAX ? replica : hashed(replica);
    out[at] = 0;
    out[at + 1] = (byte) (name.length() + 1);
    System.arraycopy(name.array(), name.offset(), out, at + 2, name.length());
    out[at + 2 + name.length()] = LAST;
    return at + 3 + name.length();
  }

  /** Ends a key with a mark in place of its label of some name, if any. It changes the bytes. */
  public static Slice replaceLabel(byte[] name, Slice key) {
    return key.slice(0, replaceLabel(name, key.array(), key.offset(), key.length()));
  }

  /** The same. Returns the key's new length. */
  static int replaceLabel(byte[] name, byte[] key, int offset, int length) {
    int end = offset + length;
    for (int label = offset; label < end; ) {
      int value = Keys.textEnd(key, label);
      int next = Keys.textEnd(key, value);
      if (Arrays.equals(name, 0, name.length, key, Keys.textStart(key, label), value)) {
        Slice replica = Slice.of(Arrays.copyOfRange(key, Keys.textStart(key, value), next));
        System.arraycopy(key, next, key, label, end - next);
        return put(replica, key, label + end - next) - offset;
      }
      label = next;
    }
    return length;
  }

  /**
   * Whether a mark, which may be empty, is that of <em>claims</em>. Below format level 3, 0.6.0
   * stored a pair's samples with no mark, and an empty text at the time of each under this one.
   */
  public static boolean isClaim(Slice mark) {
    return mark.length() > 0 && mark.array()[mark.end() - 1] == LAST_OF_CLAIM;
  }

  /** The value of the label that a mark stands for. */
  public static Slice replicaOf(Slice mark) {
    return mark.slice(2, mark.length() - 3);
  }

  /** The length of a key without its mark, if it has one. That much names the series. */
  public static int seriesLength(byte[] key, int offset, int length) {
    int end = offset + length;
    if (length == 0 || (key[end - 1] != LAST && key[end - 1] != LAST_OF_CLAIM)) {
      return length;
    }
    int label = offset;
    while (label < end && key[label] != 0) {
      label = Keys.textEnd(key, Keys.textEnd(key, label));
    }
    return label - offset;
  }

  /** A key without its mark, if it has one. */
  public static Slice seriesOf(Slice key) {
    return new Slice(
        key.array(), key.offset(), seriesLength(key.array(), key.offset(), key.length()));
  }

  private static Slice hashed(Slice name) {
    long hash = Partitioner.hash(name.array(), name.offset(), name.length());
    return Slice.of(Long.toHexString(hash).getBytes(UTF_8));
  }
}
