package io.skerry.testkit;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Runs a step before each call to a store, to let time pass or to make the call fail. */
public record WatchedStore(ObjectStore store, Step step) implements ObjectStore {
  public interface Step {
    void before(String keyOrPrefix) throws IOException;
  }

  @Override
  public void put(String key, Slice content) throws IOException {
    step.before(key);
    store.put(key, content);
  }

  @Override
  public boolean putIfAbsent(String key, Slice content) throws IOException {
    step.before(key);
    return store.putIfAbsent(key, content);
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    step.before(key);
    return store.get(key);
  }

  @Override
  public byte[] getRange(String key, long offset, int length) throws IOException {
    step.before(key);
    return store.getRange(key, offset, length);
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    step.before(prefix);
    return store.list(prefix);
  }

  @Override
  public void delete(String key) throws IOException {
    step.before(key);
    store.delete(key);
  }
}
