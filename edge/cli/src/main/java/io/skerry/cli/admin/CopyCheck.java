package io.skerry.cli.admin;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.cli.options.S3Options;
import io.skerry.runtime.StartupException;
import io.skerry.storage.backup.BackedUpStarts;
import io.skerry.storage.backup.Backups;
import io.skerry.storage.backup.Catalog;
import java.io.IOException;
import java.util.Optional;

/** Tells the cluster that a store of backups is for from a copy of it, which has the same id. */
record CopyCheck(ObjectStore backups, S3Options s3) {
  static boolean holds(ObjectStore store, ClusterSpec cluster) throws IOException {
    return ClusterSpec.load(store).filter(found -> found.id().equals(cluster.id())).isPresent();
  }

  /** Whether it was copied before the latest backup. A gateway of 0.5.0 cannot show that. */
  boolean isEarlierCopy(ObjectStore cluster) throws IOException {
    return (!(cluster instanceof GatewayStore gateway) || gateway.servesStarts())
        && BackedUpStarts.notedIn(backups).ruleOut(cluster);
  }

  /** The same, or whether the store that was backed up has run since the copy was made. */
  boolean isCopy(GatewayStore cluster) throws IOException {
    if (isEarlierCopy(cluster)) {
      return true;
    }
    Optional<Catalog> latest = new Backups(backups).latest();
    String origin = latest.map(backup -> backup.source().store()).orElse("");
    if (origin.isEmpty() || origin.equals(cluster.location()) || !cluster.servesStarts()) {
      return false;
    }
    Optional<BackedUpStarts> starts = startsIn(origin, latest.orElseThrow().cluster());
    return starts.isPresent() && starts.get().ruleOut(cluster);
  }

  /** Empty if it cannot be read from here, as a store that has moved cannot. */
  private Optional<BackedUpStarts> startsIn(String location, ClusterSpec cluster) {
    try {
      ObjectStore store = s3.open(location);
      return holds(store, cluster) ? Optional.of(BackedUpStarts.of(store)) : Optional.empty();
    } catch (IOException | MalformedException | StartupException _) {
      return Optional.empty();
    }
  }
}
