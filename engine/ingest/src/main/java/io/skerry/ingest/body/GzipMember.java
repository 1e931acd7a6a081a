package io.skerry.ingest.body;

import io.airlift.compress.v3.internal.NativeLoader;
import io.airlift.compress.v3.internal.NativeSignature;
import io.skerry.base.bytes.Slice;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/**
 * Calls the libdeflate that aircompressor ships. The library's own binding does not say how much
 * input was read, without which a second member could go unnoticed. For one thread.
 */
final class GzipMember {
  private record Calls(
      @NativeSignature(
              name = "libdeflate_alloc_decompressor",
              returnType = MemorySegment.class,
              argumentTypes = {})
          MethodHandle allocate,
      @NativeSignature(
              name = "libdeflate_free_decompressor",
              returnType = void.class,
              argumentTypes = MemorySegment.class)
          MethodHandle free,
      @NativeSignature(
              name = "libdeflate_gzip_decompress_ex",
              returnType = int.class,
              argumentTypes = {
                MemorySegment.class,
                MemorySegment.class,
                long.class,
                MemorySegment.class,
                long.class,
                MemorySegment.class,
                MemorySegment.class
              })
          MethodHandle decompress) {}

  private static final NativeLoader.Symbols<Calls> LIBRARY =
      NativeLoader.loadSymbols("deflate", Calls.class, MethodHandles.lookup());

  private static final int SUCCESS = 0;

  /** The decoder's tables, which take a third as long to set up as a small body to decode. */
  private MemorySegment state = MemorySegment.NULL;

  private final long[] read = new long[1];

  /**
   * Says whether a body is one sound member of just this size, and if so has written it out. It is
   * always false on a platform without the library.
   */
  boolean decompress(Slice body, byte[] out, int size) {
    if (LIBRARY.linkageError().isPresent()) {
      return false;
    }
    Calls calls = LIBRARY.symbols();
    MemorySegment packed =
        MemorySegment.ofArray(body.array()).asSlice(body.offset(), body.length());
    MemorySegment plain = MemorySegment.ofArray(out).asSlice(0, size);
    try {
      if (state.address() == 0 && !allocate()) {
        return false;
      }
      // With nowhere to report the output's size, it fails unless the output is filled.
      int result =
          (int)
              calls.decompress.invokeExact(
                  state,
                  packed,
                  packed.byteSize(),
                  plain,
                  plain.byteSize(),
                  MemorySegment.ofArray(read),
                  MemorySegment.NULL);
      return result == SUCCESS && read[0] == body.length();
    } catch (Throwable impossible) {
      throw failure(impossible);
    }
  }

  /** The collector frees the state with this object. Returns false if there is no memory. */
  @SuppressWarnings("restricted")
  private boolean allocate() throws Throwable {
    MemorySegment made = (MemorySegment) LIBRARY.symbols().allocate.invokeExact();
    if (made.address() != 0) {
      state = made.reinterpret(Arena.ofAuto(), GzipMember::free);
    }
    return made.address() != 0;
  }

  private static void free(MemorySegment state) {
    try {
      LIBRARY.symbols().free.invokeExact(state);
    } catch (Throwable impossible) {
      throw failure(impossible);
    }
  }

  private static IllegalStateException failure(Throwable cause) {
    return new IllegalStateException("libdeflate could not be called", cause);
  }
}
