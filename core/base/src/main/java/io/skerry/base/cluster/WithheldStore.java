package io.skerry.base.cluster;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.LatePuts;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The store of a {@link DeferredStart}: every call but a probe fails until the real one is
 * released.
 */
final class WithheldStore implements ObjectStore {
  private final LatePuts latePuts;
  private final DeferredStart.Steps steps;
  private volatile @Nullable ObjectStore released;

  WithheldStore(LatePuts latePuts, DeferredStart.Steps steps) {
    this.steps = steps;
    this.latePuts = latePuts;
  }

  void release(ObjectStore store) {
    released = store;
  }

  /** A node whose probes failed after the others' had passed would be relieved of its regions. */
  private ObjectStore storeFor(String key) throws IOException {
    return released == null && key.startsWith(ObjectStore.PROBES) ? steps.openStore() : store();
  }

  private ObjectStore store() throws IOException {
    ObjectStore store = released;
    if (store == null) {
      throw new IOException("the object store has been away since this node started");
    }
    return store;
  }

  @Override
  public LatePuts latePuts() {
    return latePuts;
  }

  @Override
  public void put(String key, Slice content) throws IOException {
    storeFor(key).put(key, content);
  }

  @Override
  public boolean putIfAbsent(String key, Slice content) throws IOException {
    return store().putIfAbsent(key, content);
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    return store().get(key);
  }

  @Override
  public Map<String, byte[]> getAll(Collection<String> keys) throws IOException {
    return store().getAll(keys);
  }

  @Override
  public byte[] getRange(String key, long offset, int length) throws IOException {
    return storeFor(key).getRange(key, offset, length);
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    return store().list(prefix);
  }

  @Override
  public List<Listed> describe(String prefix) throws IOException {
    return store().describe(prefix);
  }

  @Override
  public Optional<OldVersions> oldVersions(List<String> prefixes) throws IOException {
    return store().oldVersions(prefixes);
  }

  @Override
  public void clearUploads() throws IOException {
    store().clearUploads();
  }

  @Override
  public void delete(String key) throws IOException {
    store().delete(key);
  }

  @Override
  public void deleteAll(List<String> keys) throws IOException {
    store().deleteAll(keys);
  }
}
