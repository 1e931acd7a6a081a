package io.skerry.base.cluster;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Since;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Keeps the {@link ClusterSettings} in the object store, so that they need no running cluster and
 * survive the loss or rollback of the log. Each version is an object of its own, which only one
 * writer can create, and the highest counts. Calls block.
 */
public final class SettingsStore {
  public static final String PREFIX = "cluster/settings/";
  private static final int ATTEMPTS = 8;
  private static final int EMPTY_LISTINGS = 4;
  private static final StoredFormat<ClusterSettings> FORMAT =
      StoredFormat.of("skerry-settings", 1, ClusterSettings.class);

  private static final StoredFormat<Barred> BARRED_FORMAT =
      StoredFormat.of("skerry-settings", 2, Barred.class);

  @Since(3)
  record Barred(ClusterSettings settings) {}

  private record Stored(ClusterSettings settings, boolean barred) {}

  private SettingsStore() {}

  public static ClusterSettings load(ObjectStore store) throws IOException {
    return latest(store, false).settings;
  }

  private static String keyOf(long version) {
    return String.format(Locale.ROOT, "%s%016x", PREFIX, version);
  }

  /**
   * From format level 3, keeps the settings in a version that earlier releases refuse. Their
   * commands look at no level, and take a manifest that they cannot read for a lost one. But each
   * reads the settings before it changes a cluster or finishes a copy of it.
   */
  public static void barEarlierReleases(ObjectStore store, int level) throws IOException {
    if (Feature.BARRED_SETTINGS.isInDataOf(level)) {
      update(store, UnaryOperator.identity(), true);
    }
  }

  private static Stored latest(ObjectStore store, boolean founding) throws IOException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      List<String> keys = versions(store);
      if (keys.isEmpty()) {
        if (!founding && mustHaveSettings(store)) {
          throw new IOException(
              "the store lists no settings under " + PREFIX + ", though its cluster has some");
        }
        return new Stored(ClusterSettings.NONE, false);
      }
      Optional<byte[]> latest = store.get(keys.getLast());
      if (latest.isPresent()) {
        Slice bytes = Slice.of(latest.get());
        return BARRED_FORMAT.isNamedBy(bytes)
            ? new Stored(BARRED_FORMAT.decode(bytes).settings, true)
            : new Stored(FORMAT.decode(bytes), false);
      }
    }
    throw new IOException("the cluster's settings keep changing while they are read");
  }

  /** A cluster gets its first settings before its spec, and before it reaches that level. */
  private static boolean mustHaveSettings(ObjectStore store) throws IOException {
    return ClusterSpec.load(store).isPresent()
        && Feature.BARRED_SETTINGS.isInDataOf(new LevelStore(store).level());
  }

  /**
   * Changes the latest settings, and returns the result. When writers race, {@code change} runs
   * again, perhaps on settings that already show its effect, so applying it twice must do no harm.
   */
  public static ClusterSettings update(ObjectStore store, UnaryOperator<ClusterSettings> change)
      throws IOException {
    return update(store, change, false);
  }

  private static ClusterSettings update(
      ObjectStore store, UnaryOperator<ClusterSettings> change, boolean bar) throws IOException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      Stored stored = latest(store, bar);
      boolean barred = bar || stored.barred;
      ClusterSettings current = stored.settings;
      ClusterSettings changed = change.apply(current);
      if (current.version() > 0
          && changed.values().equals(current.values())
          && barred == stored.barred) {
        deleteReplaced(store, versions(store));
        return current;
      }
      ClusterSettings next = new ClusterSettings(current.version() + 1, changed.values());
      String key = keyOf(next.version());
      Slice bytes = barred ? BARRED_FORMAT.encode(new Barred(next)) : FORMAT.encode(next);
      if (store.putIfAbsent(key, bytes)) {
        // A slow writer can create a version that others have already replaced and deleted.
        List<String> keys = versions(store);
        if (!keys.isEmpty() && keys.getLast().equals(key)) {
          deleteReplaced(store, keys);
          return next;
        }
      }
    }
    throw new IOException("others keep changing the cluster's settings");
  }

  /** They may hold the selectors of a delete that has been purged. */
  private static void deleteReplaced(ObjectStore store, List<String> keys) throws IOException {
    for (String replaced : keys.subList(0, Math.max(0, keys.size() - 1))) {
      store.delete(replaced);
    }
  }

  /**
   * A listing that a change overtakes may show neither the old version nor the new. Each such
   * listing takes a change of its own, so it is tried a few times.
   */
  private static List<String> versions(ObjectStore store) throws IOException {
    List<String> keys = List.of();
    for (int listing = 0; listing < EMPTY_LISTINGS && keys.isEmpty(); listing++) {
      keys =
          store.list(PREFIX).stream().filter(key -> key.matches(PREFIX + "[0-9a-f]{16}")).toList();
    }
    return keys;
  }
}
