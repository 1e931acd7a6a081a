package io.skerry.storage.backup;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * A restored cluster's manifests, settings and baselines, in memory until they are final. So each
 * is stored once, and never replaces anything. Data files are read from the target.
 */
final class Draft implements ObjectStore {
  private final ObjectStore target;
  private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

  Draft(ObjectStore target) {
    this.target = target;
  }

  String digest() {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      objects.forEach(
          (key, content) -> {
            digest.update((key + " " + content.length + " ").getBytes(StandardCharsets.UTF_8));
            digest.update(content);
          });
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException("every JDK has SHA-256", impossible);
    }
  }

  /** Stores what the target lacks. */
  void publish(Workforce workforce) throws IOException {
    workforce.map(
        List.copyOf(objects.entrySet()),
        object -> {
          String key = object.getKey();
          if (!target.putIfAbsent(key, Slice.of(object.getValue()))
              && !Arrays.equals(object.getValue(), target.get(key).orElse(null))) {
            throw Claims.leftByAnotherRestore("another " + key);
          }
          return key;
        });
  }

  @Override
  public void put(String key, Slice content) {
    objects.put(key, content.toArray());
  }

  @Override
  public boolean putIfAbsent(String key, Slice content) {
    return objects.putIfAbsent(key, content.toArray()) == null;
  }

  @Override
  public Optional<byte[]> get(String key) {
    return Optional.ofNullable(objects.get(key));
  }

  @Override
  public byte[] getRange(String key, long offset, int length) throws IOException {
    return target.getRange(key, offset, length);
  }

  @Override
  public List<String> list(String prefix) {
    return List.copyOf(objects.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
  }

  @Override
  public void delete(String key) {
    objects.remove(key);
  }
}
