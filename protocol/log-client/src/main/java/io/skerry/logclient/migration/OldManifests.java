package io.skerry.logclient.migration;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the manifests of 0.3.0 and earlier. They lie among their region's files, as {@code
 * regions/REGION/EPOCH-COUNTER.manifest}, and only their content has the sequence. The controller's
 * are {@code control/VERSION-EPOCH-SEQUENCE}. All calls block.
 */
public final class OldManifests {
  private static final String CONTROL_PREFIX = "control/";
  private static final Pattern OF_REGION =
      Pattern.compile("regions/(\\d{1,9})/(\\d{1,18})-(\\d{1,18})\\.manifest");
  private static final Pattern OF_CONTROLLER =
      Pattern.compile(CONTROL_PREFIX + "\\p{XDigit}{16}-(\\d{1,18})-(\\d{1,18})");
  private static final StoredFormat<Index> FORMAT =
      StoredFormat.of("skerry-old-manifests", 1, Index.class);

  record Index(List<ManifestKey> manifests) {}

  private OldManifests() {}

  /**
   * Those that a topic had when a later release first looked, which takes a listing for each region
   * and so is done once. A topic that has yet to be born has none.
   */
  public static List<ManifestKey> ofTopic(
      ObjectStore store, ClusterSpec cluster, int topic, List<Integer> regions, boolean born)
      throws IOException {
    String key = "log/old-manifests/" + topic;
    Optional<byte[]> stored = store.get(key);
    if (stored.isPresent()) {
      return FORMAT.decode(stored.get()).manifests();
    }
    List<ManifestKey> found = new ArrayList<>();
    for (int region : born ? regions : List.<Integer>of()) {
      found.addAll(ofRegion(store, cluster, region));
    }
    store.putIfAbsent(key, FORMAT.encode(new Index(found)));
    return found;
  }

  /** Those that a region has now. */
  public static List<ManifestKey> ofRegion(ObjectStore store, ClusterSpec cluster, int region)
      throws IOException {
    List<ManifestKey> found = new ArrayList<>();
    int topic = cluster.topicOf(region);
    if (region == cluster.controlRegion()) {
      for (String key : store.list(CONTROL_PREFIX)) {
        Matcher name = OF_CONTROLLER.matcher(key);
        if (name.matches()) {
          long sequence = Long.parseLong(name.group(2));
          found.add(
              new ManifestKey(
                  key, topic, region, Long.parseLong(name.group(1)), sequence, 0, sequence));
        }
      }
      return found;
    }
    for (String key : store.list("regions/" + region + "/")) {
      Matcher name = OF_REGION.matcher(key);
      Optional<byte[]> content = name.matches() ? store.get(key) : Optional.empty();
      if (content.isPresent()) {
        long epoch = Long.parseLong(name.group(2));
        long counter = Long.parseLong(name.group(3));
        found.add(
            new ManifestKey(key, topic, region, epoch, counter, 0, sequenceOf(content.get())));
      }
    }
    return found;
  }

  /** A damaged manifest proves no sequence. Whoever loads it learns of the damage. */
  private static long sequenceOf(byte[] manifest) {
    int length = manifest.length - Integer.BYTES;
    if (length < 0 || Bytes.crc32c(manifest, 0, length) != Bytes.getInt(manifest, length)) {
      return 0;
    }
    ByteReader in = new ByteReader(Slice.of(manifest));
    in.readString(); // The format's name,
    in.readVarInt(); // its version,
    in.readVarInt(); // and the region.
    return in.readVarLong();
  }
}
