package io.skerry.storage.backup;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.Role;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Since;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts of the log nodes of the cluster that a store of backups is for. They tell it from a copy,
 * which has the same id but no record of the starts that came after it was made. A store that has
 * moved has them all. Calls block.
 */
@Since(3)
public record BackedUpStarts(List<Incarnation> starts) {
  private static final Logger LOG = LoggerFactory.getLogger(BackedUpStarts.class);
  private static final String KEY = Catalog.FOLDER + "starts";
  private static final StoredFormat<BackedUpStarts> FORMAT =
      StoredFormat.of("skerry-backup-starts", 1, BackedUpStarts.class);

  /** The newest in a cluster's own store. */
  public static BackedUpStarts of(ObjectStore cluster) throws IOException {
    return new BackedUpStarts(NodeDirectory.newest(cluster, Role.LOG, List.of()));
  }

  /** None if only earlier releases have made backups there. The next backup mends any damage. */
  public static BackedUpStarts notedIn(ObjectStore backups) throws IOException {
    BackedUpStarts none = new BackedUpStarts(List.of());
    try {
      return backups.get(KEY).map(FORMAT::decode).orElse(none);
    } catch (MalformedException _) {
      return none;
    }
  }

  /** Follows a finished backup, so a failure is no error. The earlier note then stays. */
  public static void note(ObjectStore cluster, ObjectStore backups) {
    try {
      store(cluster, backups);
    } catch (IOException failure) {
      LOG.warn("cannot store {}, which the next backup tries again: {}", KEY, failure.getMessage());
    }
  }

  /** Leaves out the starts of earlier releases, which the cluster's own store may forget. */
  private static void store(ObjectStore cluster, ObjectStore backups) throws IOException {
    List<Incarnation> noted = notedIn(backups).starts();
    List<Incarnation> lasting = new ArrayList<>();
    for (Incarnation start : of(cluster).starts()) {
      if (noted.contains(start) || !NodeDirectory.isOfEarlierRelease(cluster, start)) {
        lasting.add(start);
      }
    }
    if (!lasting.equals(noted)) {
      backups.put(KEY, FORMAT.encode(new BackedUpStarts(lasting)));
    }
  }

  /** Whether a store lacks any of them. */
  public boolean ruleOut(ObjectStore cluster) throws IOException {
    for (Incarnation start : starts) {
      if (NodeDirectory.rulesOut(cluster, start)) {
        return true;
      }
    }
    return false;
  }
}
