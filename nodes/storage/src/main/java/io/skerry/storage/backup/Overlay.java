package io.skerry.storage.backup;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A store that must not change, with new objects kept in another. */
final class Overlay implements ObjectStore {
  private final ObjectStore base;
  private final ObjectStore scratch;
  private final Set<String> added = ConcurrentHashMap.newKeySet();

  Overlay(ObjectStore base, ObjectStore scratch) {
    this.base = base;
    this.scratch = scratch;
  }

  @Override
  public void put(String key, Slice content) throws IOException {
    added.add(key);
    scratch.put(key, content);
  }

  @Override
  public boolean putIfAbsent(String key, Slice content) throws IOException {
    return base.get(key).isEmpty() && added.add(key) && scratch.putIfAbsent(key, content);
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    return holderOf(key).get(key);
  }

  @Override
  public byte[] getRange(String key, long offset, int length) throws IOException {
    return holderOf(key).getRange(key, offset, length);
  }

  private ObjectStore holderOf(String key) {
    return added.contains(key) ? scratch : base;
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    return Stream.concat(base.list(prefix).stream(), scratch.list(prefix).stream())
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void delete(String key) throws IOException {
    added.remove(key);
    scratch.delete(key);
  }
}
