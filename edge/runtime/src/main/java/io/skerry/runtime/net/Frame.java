package io.skerry.runtime.net;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The body of an incoming frame, which is either kept or read past. */
final class Frame {
  private final int length;
  private byte @Nullable [] bytes;
  private int bytesRead;
  private long movedNanos;

  private Frame(int length, byte @Nullable [] bytes) {
    this.length = length;
    this.bytes = bytes;
  }

  static Frame kept(int length) {
    return new Frame(length, new byte[length]);
  }

  static Frame skipped(int length) {
    return new Frame(length, null);
  }

  int length() {
    return length;
  }

  /** Whether it holds memory. */
  boolean filling() {
    return bytes != null;
  }

  /** When a read last left it unfinished. */
  long movedNanos() {
    return movedNanos;
  }

  /** Lets go of what has arrived, and of all that will. */
  void skip() {
    bytes = null;
  }

  /** Reads no further than its end, and says whether that is reached. */
  boolean read(ByteBuffer in) {
    int count = Math.min(in.remaining(), length - bytesRead);
    if (bytes == null) {
      in.position(in.position() + count);
    } else {
      in.get(bytes, bytesRead, count);
    }
    bytesRead += count;
    if (bytesRead < length) {
      movedNanos = System.nanoTime();
    }
    return bytesRead == length;
  }

  /** Hands over the whole frame; null if it was skipped. */
  byte @Nullable [] take() {
    byte[] whole = bytes;
    bytes = null;
    return whole;
  }
}
