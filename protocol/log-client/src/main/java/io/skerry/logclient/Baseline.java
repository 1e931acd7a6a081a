package io.skerry.logclient;

import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.List;

/**
 * An operator's order that a topic go on from the object store, given by a restore or a forced
 * recovery. Before the topic serves anyone, it moves each region that is below the epoch up to it,
 * and on to its manifest unless the log has that or a later one.
 *
 * @param epoch at least that of every manifest stored so far. Those no longer count against the log
 * @param manifests the newest whole manifest of each region that has one
 */
public record Baseline(long epoch, List<ManifestKey> manifests) {
  public static final Baseline NONE = new Baseline(0, List.of());

  private static final StoredFormat<Baseline> FORMAT =
      StoredFormat.of("skerry-baseline", 1, Baseline.class);

  /** Blocks. */
  public static Baseline load(ObjectStore store, int topic) throws IOException {
    return store.get(key(topic)).map(FORMAT::decode).orElse(NONE);
  }

  /** Blocks. */
  public void store(ObjectStore store, int topic) throws IOException {
    store.put(key(topic), FORMAT.encode(this));
  }

  private static String key(int topic) {
    return "log/baselines/" + topic;
  }
}
