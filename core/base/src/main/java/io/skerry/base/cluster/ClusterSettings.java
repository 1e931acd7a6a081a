package io.skerry.base.cluster;

import io.skerry.base.bytes.Slice;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * What holds for a whole cluster and can change while it runs. It lives in the object store, and
 * the active controller passes each new version to every node. Immutable.
 *
 * @param version rises by one with each stored change
 * @param values coded, by the name of their {@link Setting}
 */
public record ClusterSettings(long version, Map<String, byte[]> values) {
  /** Those of a cluster in which nothing was ever set. */
  public static final ClusterSettings NONE = new ClusterSettings(0, Map.of());

  public boolean has(Setting<?> setting) {
    return values.containsKey(setting.name());
  }

  /** Decodes the value, so keep the result rather than call this on a hot path. */
  public <T> T get(Setting<T> setting) {
    byte[] coded = values.get(setting.name());
    return coded == null ? setting.fallback() : setting.codec().decode(Slice.of(coded));
  }

  public <T> ClusterSettings with(Setting<T> setting, T value) {
    return withCoded(setting.name(), setting.codec().encode(value));
  }

  public ClusterSettings without(Setting<?> setting) {
    return without(setting.name());
  }

  /** Returns this very object if there is no such value. */
  public ClusterSettings without(String name) {
    if (!values.containsKey(name)) {
      return this;
    }
    Map<String, byte[]> rest = new TreeMap<>(values);
    rest.remove(name);
    return new ClusterSettings(version, Collections.unmodifiableMap(rest));
  }

  /** Returns this very object if the value is already set so. */
  public ClusterSettings withCoded(String name, byte[] coded) {
    if (Arrays.equals(values.get(name), coded)) {
      return this;
    }
    Map<String, byte[]> changed = new TreeMap<>(values);
    changed.put(name, coded);
    return new ClusterSettings(version, Collections.unmodifiableMap(changed));
  }
}
