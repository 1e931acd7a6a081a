package io.skerry.storage.manifest;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.lsm.SeriesTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A region's numbers as each forced recovery found them, by which a log disk that turns up later is
 * read. Each is a manifest with no files, and with all of its table in the tail. Only a purge
 * deletes one. Calls that take a store block.
 */
public final class KeptTables {
  private static final Logger LOG = LoggerFactory.getLogger(KeptTables.class);

  /** No leader's counter is 0. */
  private static final String ENDING = "-0" + ObjectKeys.Kind.TABLE.ending();

  private KeptTables() {}

  public static boolean isKept(String key) {
    return key.endsWith(ENDING);
  }

  /**
   * Keeps a manifest's provisional numbers, and its table if that is given. The epoch is the
   * manifest's own, which every later leader may sweep even if the recovery never ends.
   */
  public static void keep(
      ObjectStore store, long epoch, Manifest manifest, Optional<SeriesTable> table)
      throws IOException {
    if (table.isPresent() || manifest.definitions().length() > 0) {
      manifest
          .numbersOnly(table.map(texts -> manifest.table().orElseThrow().withAllInTail(texts)))
          .save(store, ObjectKeys.prefix(manifest.region()) + epoch + ENDING);
    }
  }

  public static List<Manifest> of(ObjectStore store, int region) throws IOException {
    List<Manifest> kept = new ArrayList<>();
    for (String key : store.list(ObjectKeys.prefix(region))) {
      try {
        if (isKept(key)) {
          store.get(key).map(Slice::of).map(Manifest::decodeUntraced).ifPresent(kept::add);
        }
      } catch (MalformedException damage) {
        LOG.warn("cannot read {}: {}", key, damage.getMessage());
      }
    }
    return kept;
  }
}
