package io.skerry.storage.backup;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Since;
import java.io.IOException;
import java.util.Optional;

/**
 * What a store is for. Claims are numbered from 1 and stored by put-if-absent, so of two commands
 * that meet in a store only one gets it, and the highest number counts. No node reads them. Calls
 * block.
 *
 * @param owner tells apart the claims of one purpose
 * @param epoch of a restore's {@link Draft}: the new cluster writes only under later ones
 */
@Since(3)
record Claim(long number, Purpose purpose, String owner, long epoch) {
  enum Purpose {
    /** Any {@code init} or {@code up} may go on with it. */
    CLUSTER,
    /** The owner is the cluster that is backed up. */
    BACKUPS,
    /** The owner is one run of a restore, which has stored only data files. Another may follow. */
    COPYING,
    /** The owner is the digest of a restore's {@link Draft}. No claim follows. */
    RESTORING
  }

  private static final String PREFIX = "cluster/claims/";
  private static final StoredFormat<Claim> FORMAT = StoredFormat.of("skerry-claim", 1, Claim.class);

  Claim(long number, Purpose purpose, String owner) {
    this(number, purpose, owner, 0);
  }

  static Optional<Claim> latest(ObjectStore store) throws IOException {
    Optional<Claim> latest = Optional.empty();
    for (Optional<Claim> next = load(store, 1);
        next.isPresent();
        next = load(store, next.get().number + 1)) {
      latest = next;
    }
    return latest;
  }

  private static Optional<Claim> load(ObjectStore store, long number) throws IOException {
    try {
      return store.get(PREFIX + number).map(FORMAT::decode);
    } catch (MalformedException damage) {
      throw new IOException(
          PREFIX + number + ": " + damage.getMessage() + "; use another store", damage);
    }
  }

  /** Says so if the first claim cannot be read. A store of backups has no other. */
  static Optional<String> damageToFirst(ObjectStore store) throws IOException {
    try {
      var _ = store.get(PREFIX + 1).map(FORMAT::decode);
      return Optional.empty();
    } catch (MalformedException _) {
      return Optional.of(PREFIX + 1 + " is damaged");
    }
  }

  /** Takes the place of a damaged copy of itself. */
  void mend(ObjectStore store) throws IOException {
    store.put(PREFIX + number, FORMAT.encode(this));
  }

  /** Returns false if the number is taken. */
  boolean store(ObjectStore store) throws IOException {
    return Uploads.putIfAbsent(store, PREFIX + number, FORMAT.encode(this));
  }

  /** Not if another has followed it, nor if the store has been emptied since. */
  boolean counts(ObjectStore store) throws IOException {
    return load(store, number).equals(Optional.of(this)) && load(store, number + 1).isEmpty();
  }
}
