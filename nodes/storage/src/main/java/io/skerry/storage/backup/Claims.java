package io.skerry.storage.backup;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.series.retention.AuditLog;
import io.skerry.storage.backup.Claim.Purpose;
import io.skerry.storage.manifest.ObjectKeys;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Decides whether a command may have a store, and gives it the {@link Claim}. Earlier releases
 * stored none, so the objects count too. Other programs' files do not. Calls block.
 */
public final class Claims {
  /** Marks a store of backups, also one from before claims. */
  private static final String BACKED_UP = Catalog.FOLDER + "cluster-id";

  private static final Predicate<String> OF_NODES =
      Pattern.compile(
              "log/members/[0-9]+/[0-9]+|incarnations/[a-z]+/[^/]+/[0-9]+|generations/[0-9]+/[0-9]+")
          .asMatchPredicate();

  private Claims() {}

  /** For a store that is about to be formatted. It passes if another command has just done that. */
  public static void forCluster(ObjectStore store) throws IOException {
    Optional<Claim> claim;
    do {
      claim = Claim.latest(store);
      if (holdsBackups(store, claim)) {
        throw new IOException(
            "the store holds backups, which a cluster would overwrite; make a cluster from them in"
                + " an empty store, with skerry restore");
      } else if (isRestore(claim) && objectOfNodes(store).isEmpty()) {
        refuseUnlessFormatted(
            store, "the store holds an unfinished restore; run that again, or use an empty store");
        return;
      }
      Optional<String> left = anyObjectOfACluster(store);
      if (left.isPresent()) {
        refuseUnlessFormatted(store, remains(left.get()) + "; use an empty store");
        return;
      }
    } while (claim.isEmpty() && !new Claim(1, Purpose.CLUSTER, "").store(store));
  }

  private static void refuseUnlessFormatted(ObjectStore store, String reason) throws IOException {
    if (ClusterSpec.load(store).isEmpty()) {
      throw new IOException(reason);
    }
  }

  /** All backups of one cluster share a claim, and may run side by side. */
  static Claim forBackups(ObjectStore store, String cluster) throws IOException {
    String advice = "; back up to another place";
    Claim wanted = new Claim(1, Purpose.BACKUPS, cluster);
    if (Claim.damageToFirst(store).isPresent()
        && ClusterSpec.load(store).isEmpty()
        && backedUp(store).equals(Optional.of(cluster))) {
      wanted.mend(store);
    }
    Optional<Claim> claim;
    do {
      claim = Claim.latest(store);
      if (ClusterSpec.load(store).isPresent()) {
        throw new IOException("the target is a cluster's own store" + advice);
      } else if (holdsAClusterInItsFolder(store)) {
        throw new IOException(
            "the target's folder " + Catalog.FOLDER + " is a cluster's own store" + advice);
      } else if (claim.isPresent() && claim.get().purpose() != Purpose.BACKUPS) {
        throw new IOException("the target is claimed for a new or restored cluster" + advice);
      } else if (!holdsBackups(store, claim)) {
        refuseRemains(store, advice);
      }
      for (Optional<String> owner : List.of(claim.map(Claim::owner), backedUp(store))) {
        if (owner.isPresent() && !owner.get().equals(cluster)) {
          throw new IOException(
              "the target holds backups of cluster %s, not of %s%s"
                  .formatted(owner.get(), cluster, advice));
        }
      }
    } while (claim.isEmpty() && !wanted.store(store));
    Uploads.putIfAbsent(store, BACKED_UP, Slice.of(cluster.getBytes(StandardCharsets.UTF_8)));
    return wanted;
  }

  /** Its manifests have the keys of a backup's copies. Those of a store of backups there do not. */
  private static boolean holdsAClusterInItsFolder(ObjectStore store) throws IOException {
    return store.get(Catalog.FOLDER + "cluster/spec").isPresent()
        || (store.get(Catalog.FOLDER + "cluster/claims/1").isPresent()
            && store.get(Catalog.FOLDER + BACKED_UP).isEmpty());
  }

  /** The cluster whose backups these are. A catalog comes first, since it has a checksum. */
  private static Optional<String> backedUp(ObjectStore store) throws IOException {
    Optional<String> id = new Backups(store).latest().map(backup -> backup.cluster().id());
    return id.isPresent()
        ? id
        : store.get(BACKED_UP).map(text -> new String(text, StandardCharsets.UTF_8));
  }

  /** Changes nothing. Returns the claim of an earlier run, if there was one. */
  static Optional<Claim> checkForRestore(ObjectStore store) throws IOException {
    String advice = "; restore to an empty store";
    Optional<Claim> claim = Claim.latest(store);
    if (ClusterSpec.load(store).isPresent() || holdsBackups(store, claim)) {
      throw new IOException("the target holds a cluster or its backups" + advice);
    } else if (!isRestore(claim) || objectOfNodes(store).isPresent()) {
      refuseRemains(store, advice);
    }
    if (claim.isPresent() && !isRestore(claim)) {
      throw new IOException("the target is claimed for a new cluster" + advice);
    }
    return claim;
  }

  /** Takes over from a run that is still copying. One that is past that can only be joined. */
  static Claim forRestore(ObjectStore store, String run) throws IOException {
    while (true) {
      Optional<Claim> earlier = checkForRestore(store);
      if (earlier.isPresent() && earlier.get().purpose() == Purpose.RESTORING) {
        return earlier.get();
      }
      Claim claim = new Claim(earlier.map(Claim::number).orElse(0L) + 1, Purpose.COPYING, run);
      if (claim.store(store)) {
        return claim;
      }
    }
  }

  /**
   * Settles what a restore's target will hold. Every run that goes on from here stores the same
   * bytes, so one that stalls and wakes later can spoil nothing.
   */
  static Claim forDraft(ObjectStore store, Claim held, String digest, long epoch)
      throws IOException {
    if (held.purpose() == Purpose.RESTORING) {
      if (!held.owner().equals(digest)) {
        throw leftByAnotherRestore("most of a cluster");
      }
      return held;
    }
    Claim claim = new Claim(held.number() + 1, Purpose.RESTORING, digest, epoch);
    if (!held.counts(store) || !claim.store(store)) {
      throw ClaimedStore.takenOver();
    }
    return claim;
  }

  static IOException leftByAnotherRestore(String what) {
    return new IOException(
        "the target holds %s, from an earlier restore of another backup or with other options or erasures; repeat that one, or restore to an empty store"
            .formatted(what));
  }

  private static boolean isRestore(Optional<Claim> claim) {
    return claim
        .filter(found -> found.purpose() == Purpose.COPYING || found.purpose() == Purpose.RESTORING)
        .isPresent();
  }

  private static boolean holdsBackups(ObjectStore store, Optional<Claim> claim) throws IOException {
    return claim.filter(found -> found.purpose() == Purpose.BACKUPS).isPresent()
        || store.get(BACKED_UP).isPresent()
        || !Catalog.numbers(store).isEmpty();
  }

  private static void refuseRemains(ObjectStore store, String advice) throws IOException {
    Optional<String> left = anyObjectOfACluster(store);
    if (left.isPresent()) {
      throw new IOException(remains(left.get()) + advice);
    } else if (SettingsStore.load(store).version() > 0) {
      throw new IOException(remains(SettingsStore.PREFIX) + advice);
    }
  }

  private static String remains(String key) {
    return "the store has no cluster/spec, but holds what a cluster or a restore has left, such as "
        + key;
  }

  /** But for the settings, which an interrupted {@code init} leaves. */
  private static Optional<String> anyObjectOfACluster(ObjectStore store) throws IOException {
    Optional<String> found = objectOfNodes(store);
    if (found.isEmpty()) {
      found = AuditLog.pages(store).stream().findFirst();
    }
    return found.isPresent()
        ? found
        : first(store, key -> ObjectKeys.epochOf(key).isPresent(), "manifests/", "regions/");
  }

  private static Optional<String> objectOfNodes(ObjectStore store) throws IOException {
    return first(store, OF_NODES, "log/members/", "incarnations/", "generations/");
  }

  private static Optional<String> first(
      ObjectStore store, Predicate<String> ours, String... folders) throws IOException {
    for (String folder : folders) {
      Optional<String> found = store.list(folder).stream().filter(ours).findFirst();
      if (found.isPresent()) {
        return found;
      }
    }
    return Optional.empty();
  }
}
