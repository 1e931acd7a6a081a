package io.skerry.base.codec;

import io.skerry.base.bytes.MalformedException;

/** Well-formed bytes name a kind of record, or an enum constant, that only a later release has. */
public final class UnknownKindException extends MalformedException {
  private static final long serialVersionUID = 1;

  public UnknownKindException(Class<?> type, Object kind) {
    super("this release does not know " + type.getSimpleName() + " " + kind);
  }
}
