package io.skerry.base.env;

import io.skerry.base.codec.Codec;

/** A family of messages, and the number from 1 to 127 that sets it apart on a connection. */
public record Protocol<M>(int id, Codec<M> codec) {
  public static <M> Protocol<M> of(int id, Class<M> messages) {
    return new Protocol<>(id, Codec.of(messages));
  }
}
