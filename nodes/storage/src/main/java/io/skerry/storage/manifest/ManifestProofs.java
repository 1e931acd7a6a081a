package io.skerry.storage.manifest;

import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Since;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.CheckpointNote;
import io.skerry.logclient.ManifestKey;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * A manifest's proof is an empty object that shows it to have been stored. It is put before the
 * checkpoint and deleted before the manifest, so one that stands alone means a loss.
 */
@Since(5)
public final class ManifestProofs {
  private static final String ENDING = ".proof";

  private ManifestProofs() {}

  public static String keyOf(String manifest) {
    return manifest + ENDING;
  }

  /** The manifest's key for that of its proof, and any other key as it is. */
  static String subjectOf(String key) {
    return key.endsWith(ENDING) ? key.substring(0, key.length() - ENDING.length()) : key;
  }

  /** Blocks. The manifests since a topic's baseline that a proof or the log's note tells of. */
  public static List<ManifestKey> known(ObjectStore store, int topic) throws IOException {
    Baseline baseline = Baseline.load(store, topic);
    Stream<ManifestKey> proven =
        store.list(ManifestKey.topicPrefix(topic)).stream()
            .filter(key -> key.endsWith(ENDING))
            .flatMap(key -> ManifestKey.parse(subjectOf(key)).stream())
            .filter(key -> key.epoch() > baseline.epoch());
    return Stream.concat(CheckpointNote.committed(store, topic, baseline).stream(), proven)
        .toList();
  }
}
