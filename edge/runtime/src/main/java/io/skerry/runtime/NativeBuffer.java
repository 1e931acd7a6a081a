package io.skerry.runtime;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** A buffer outside the heap, and its address, which native code is slow to ask it for. */
public record NativeBuffer(ByteBuffer bytes, long address) {
  public static NativeBuffer allocate(int capacity) {
    ByteBuffer bytes = ByteBuffer.allocateDirect(capacity);
    return new NativeBuffer(bytes, MemorySegment.ofBuffer(bytes).address());
  }
}
