package io.skerry.logclient;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Since;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checkpoints that the log has committed, for those who have only the object store. A manifest does
 * not show whether it was committed, and nothing else shows that one is gone.
 *
 * <p>Any note is true, so a late upload may replace a newer. Earlier releases never look for one,
 * so it is stored at any format level. Calls that take a store block.
 */
@Since(3)
public record CheckpointNote(List<Checkpoint> checkpoints) {
  public static final CheckpointNote NONE = new CheckpointNote(List.of());

  /** The controller's, of all topics. A flush that it answers may be in no topic's note yet. */
  public static final String OF_FLUSH = "log/checkpoints/flush";

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointNote.class);

  private static final StoredFormat<CheckpointNote> FORMAT =
      StoredFormat.of("skerry-log-checkpoints", 1, CheckpointNote.class);

  /** The key of the note that a topic's leader keeps. */
  public static String ofTopic(int topic) {
    return "log/checkpoints/" + topic;
  }

  /**
   * The manifests that a topic is known to have committed since its baseline, which has given up
   * the earlier ones. Each is named as its checkpoint names it, and a region may have two.
   */
  public static List<ManifestKey> committed(ObjectStore store, int topic, Baseline baseline)
      throws IOException {
    List<Checkpoint> noted = new ArrayList<>(load(store, ofTopic(topic)).checkpoints);
    noted.addAll(load(store, OF_FLUSH).checkpoints);
    return noted.stream()
        .map(each -> ManifestKey.parse(each.key()).map(key -> key.at(each.manifest())))
        .flatMap(Optional::stream)
        .filter(key -> key.topic() == topic && key.epoch() > baseline.epoch())
        .distinct()
        .toList();
  }

  private static CheckpointNote load(ObjectStore store, String key) throws IOException {
    try {
      return store.get(key).map(FORMAT::decode).orElse(NONE);
    } catch (MalformedException damage) {
      LOG.warn("{} is damaged, and is passed over: {}", key, damage.getMessage());
      return NONE;
    }
  }

  public CheckpointNote store(ObjectStore store, String key) throws IOException {
    store.put(key, FORMAT.encode(this));
    return this;
  }
}
