package io.skerry.cli.admin;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.cli.options.S3Options;
import io.skerry.runtime.StartupException;
import io.skerry.storage.backup.BackedUpStarts;
import io.skerry.storage.backup.Backups;
import io.skerry.storage.backup.Catalog;
import io.skerry.storage.backup.LaterErasures.Kinship;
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

  Kinship kinshipOf(GatewayStore cluster) throws IOException {
    if (isEarlierCopy(cluster)) {
      return Kinship.EARLIER_COPY;
    }
    return otherOrigin(cluster).isPresent() ? Kinship.MOVED_OR_COPY : Kinship.SAME;
  }

  /** Throws for what is or may be a copy. */
  void requireOriginal(GatewayStore cluster) throws IOException {
    String refusal = "the target holds backups of another copy of this cluster, ";
    if (isEarlierCopy(cluster)) {
      throw new IOException(
          refusal + "which has run apart from this one; back up to another place");
    }
    Optional<String> origin = otherOrigin(cluster);
    if (origin.isPresent()) {
      throw new IOException(
          refusal
              + ("which is still in %1$s; back up to another place. If the cluster has moved from"
                      + " there and nothing runs on the old store, rename %1$s or its cluster/spec")
                  .formatted(origin.get()));
    }
  }

  /**
   * Where the latest backup came from, if that still holds the cluster and is not its store by
   * another name. A copy must start its log nodes to run, and only its own store records that.
   */
  private Optional<String> otherOrigin(GatewayStore cluster) throws IOException {
    Optional<Catalog> latest = new Backups(backups).latest();
    String origin = latest.map(backup -> backup.source().store()).orElse("");
    if (origin.isEmpty() || origin.equals(cluster.location()) || !cluster.servesStarts()) {
      return Optional.empty();
    }
    BackedUpStarts starts = BackedUpStarts.of(cluster);
    try {
      ObjectStore store = s3.open(origin);
      boolean isOther = holds(store, latest.orElseThrow().cluster()) && starts.ruleOut(store);
      return isOther ? Optional.of(origin) : Optional.empty();
    } catch (IOException | MalformedException | StartupException _) {
      // A store that has moved cannot be read either.
      return Optional.empty();
    }
  }
}
