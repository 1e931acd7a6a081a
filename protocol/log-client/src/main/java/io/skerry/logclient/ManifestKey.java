package io.skerry.logclient;

import io.skerry.base.cluster.ClusterSpec;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a manifest: {@code manifests/TOPIC/REGION/EPOCH-COUNTER-VERSION-SEQUENCE.manifest}.
 *
 * <p>Whether or not its checkpoint was ever committed, the name proves that the log had committed
 * the epoch, the sequence and the checkpoint before. So one listing gives a topic's high-water
 * mark, and a flush pays no request for it.
 *
 * @param counter orders the manifests of one epoch
 * @param version that of the checkpoint it was written for; 0 for a manifest of 0.3.0 or earlier
 */
public record ManifestKey(
    String key, int topic, int region, long epoch, long counter, long version, long sequence) {
  /** The order of writing. A later manifest holds all that was committed before it. */
  public static final Comparator<ManifestKey> OLDEST_FIRST =
      Comparator.comparingLong(ManifestKey::epoch).thenComparingLong(ManifestKey::counter);

  public static final String PREFIX = "manifests/";

  static final String SEALED_SUFFIX = ".sealed";

  private static final Pattern KEY =
      Pattern.compile(
          PREFIX
              + "(\\d{1,9})/(\\d{1,9})/(\\d{1,18})-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})\\.manifest(?:\\.sealed)?");

  public static ManifestKey of(
      ClusterSpec cluster, int region, long epoch, long counter, long version, long sequence) {
    return named(cluster.topicOf(region), region, epoch, counter, version, sequence);
  }

  private static ManifestKey named(
      int topic, int region, long epoch, long counter, long version, long sequence) {
    String name = epoch + "-" + counter + "-" + version + "-" + sequence + ".manifest";
    return new ManifestKey(
        regionPrefix(topic, region) + name, topic, region, epoch, counter, version, sequence);
  }

  public static String topicPrefix(int topic) {
    return PREFIX + topic + "/";
  }

  public static String regionPrefix(ClusterSpec cluster, int region) {
    return regionPrefix(cluster.topicOf(region), region);
  }

  public static String regionPrefix(int topic, int region) {
    return topicPrefix(topic) + region + "/";
  }

  /** Empty for the key of any other object. */
  public static Optional<ManifestKey> parse(String key) {
    Matcher parts = KEY.matcher(key);
    if (!parts.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new ManifestKey(
            key,
            Integer.parseInt(parts.group(1)),
            Integer.parseInt(parts.group(2)),
            Long.parseLong(parts.group(3)),
            Long.parseLong(parts.group(4)),
            Long.parseLong(parts.group(5)),
            Long.parseLong(parts.group(6))));
  }

  /** The manifests in a listing. */
  public static List<ManifestKey> among(List<String> keys) {
    return keys.stream().flatMap(key -> parse(key).stream()).toList();
  }

  /** The same manifest under another key. */
  public ManifestKey at(String otherKey) {
    return new ManifestKey(otherKey, topic, region, epoch, counter, version, sequence);
  }

  /** For a {@link Baseline}, which names a manifest as its checkpoint is to. */
  public ManifestKey with(Origin origin) {
    return at(origin.name(checkpoint().key()));
  }

  /** The key that marks its checkpoint as {@link Checkpoint#sealed}. */
  public ManifestKey sealed() {
    return at(key + SEALED_SUFFIX);
  }

  /** The key that this manifest gets as its region's first, in a restored cluster. */
  public ManifestKey asFirst() {
    return named(topic, region, epoch, counter, 1, sequence);
  }

  /** The checkpoint that this manifest was written for. */
  public Checkpoint checkpoint() {
    return new Checkpoint(version, sequence, key);
  }

  /** What a checkpoint of this sequence calls it. Only one with an origin may lie beyond it. */
  public String nameAt(long checkpointSequence) {
    return checkpointSequence > sequence && checkpoint().origin().isEmpty()
        ? Origin.ofForcedRecovery(0).name(key)
        : key;
  }

  /** Whether this manifest was written after the checkpoint's, in whichever history. */
  public boolean isLater(Checkpoint checkpoint) {
    return parse(checkpoint.key()).filter(it -> OLDEST_FIRST.compare(this, it) > 0).isPresent();
  }

  /** Whether this manifest was written to follow the checkpoint's, directly or not. */
  public boolean supersedes(Checkpoint checkpoint) {
    return sequence >= checkpoint.sequence()
        && !checkpoint().key().equals(checkpoint.key())
        && parse(checkpoint.key()).map(other -> version > other.version).orElse(true);
  }
}
