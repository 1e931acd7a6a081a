package io.skerry.storage.backup;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A command's target. It takes changes only under a {@link Claim}, and none once it is a cluster's.
 */
final class ClaimedStore implements ObjectStore {
  private final ObjectStore store;
  private volatile @Nullable Claim claim;

  ClaimedStore(ObjectStore store) {
    this.store = store;
  }

  void claimForBackups(String cluster) throws IOException {
    claim = Claims.forBackups(store, cluster);
  }

  void claimForRestore(String run) throws IOException {
    claim = Claims.forRestore(store, run);
  }

  void claimFor(Draft draft, long epoch) throws IOException {
    claim = Claims.forDraft(store, checked(), draft.digest(), epoch);
  }

  /** The epoch of the draft to which it is {@linkplain #isBound bound}. */
  long boundEpoch() {
    return Objects.requireNonNull(claim).epoch();
  }

  boolean isForRestore() {
    Claim held = claim;
    return held != null && held.purpose() != Claim.Purpose.BACKUPS;
  }

  /** Whether some restore has settled what it will hold. */
  boolean isBound() {
    Claim held = claim;
    return held != null && held.purpose() == Claim.Purpose.RESTORING;
  }

  static IOException takenOver() {
    return new IOException("another command has taken over the target, so this one stops");
  }

  private Claim checked() throws IOException {
    Claim held = claim;
    if (held == null || !held.counts(store) || ClusterSpec.load(store).isPresent()) {
      throw takenOver();
    }
    return held;
  }

  @Override
  public void put(String key, Slice content) throws IOException {
    Uploads.repeatIfCleared(
        () -> {
          checked();
          store.put(key, content);
          return true;
        });
  }

  @Override
  public boolean putIfAbsent(String key, Slice content) throws IOException {
    return Uploads.repeatIfCleared(
        () -> {
          checked();
          return store.putIfAbsent(key, content);
        });
  }

  @Override
  public void delete(String key) throws IOException {
    checked();
    store.delete(key);
  }

  @Override
  public void clearUploads() throws IOException {
    checked();
    store.clearUploads();
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    return store.get(key);
  }

  @Override
  public byte[] getRange(String key, long offset, int length) throws IOException {
    return store.getRange(key, offset, length);
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    return store.list(prefix);
  }

  @Override
  public List<Listed> describe(String prefix) throws IOException {
    return store.describe(prefix);
  }
}
