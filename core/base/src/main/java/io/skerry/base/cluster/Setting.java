package io.skerry.base.cluster;

import io.skerry.base.codec.Codec;

/**
 * The name and type of one of the {@link ClusterSettings}. Declare it as a constant beside the code
 * that uses it. Values are stored, so once released a changed type needs a new name.
 *
 * @param fallback the value in a cluster where it was never set
 */
public record Setting<T>(String name, Codec<T> codec, T fallback) {
  /** Takes any type that {@link Codec#of} does, boxed numbers and strings included. */
  public static <T> Setting<T> of(String name, Class<T> type, T fallback) {
    return new Setting<>(name, Codec.of(type), fallback);
  }
}
