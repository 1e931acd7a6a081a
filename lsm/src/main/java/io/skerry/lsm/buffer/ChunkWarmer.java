package io.skerry.lsm.buffer;

/**
 * Pulls into the processor's cache the chunks of the streams that are about to be read. Following
 * one chain misses the cache at every link, and following many side by side lets those misses
 * overlap. This only reads, so it can change nothing but speed.
 */
final class ChunkWarmer {
  private static final int LANES = 32;

  /** Older chunks than these are few and large, so their misses matter little. */
  private static final int DEPTH_MAX = 8;

  private static final int CACHE_LINE_BYTES = 64;

  private final BufferContents contents;
  private final int[] streams;

  /** Each lane's chunk and the bytes used in it, and last a sum that keeps the reads alive. */
  private final int[] lanes = new int[2 * LANES + 1];

  private int warmedEnd;

  ChunkWarmer(BufferContents contents, int[] streams) {
    this.contents = contents;
    this.streams = streams;
  }

  /** Called before the stream at this index is read. */
  void approach(int index) {
    if (index < warmedEnd) {
      return;
    }
    warmedEnd = Math.min(streams.length, index + LANES);
    int end = 0;
    for (int at = index; at < warmedEnd; at++) {
      long tail = Streams.tail(contents.records, streams[at]);
      lanes[end++] = Streams.chunk(tail);
      lanes[end++] = Streams.used(tail);
    }
    byte[][] pages = contents.chunks.pages();
    int sum = 0;
    for (int depth = 0; depth < DEPTH_MAX; depth++) {
      int kept = 0;
      for (int lane = 0; lane < end; lane += 2) {
        if (lanes[lane] != RowChunks.NO_CHUNK) {
          byte[] page = pages[RowChunks.page(lanes[lane])];
          int offset = RowChunks.offset(lanes[lane]);
          for (int at = offset + lanes[lane + 1] - 1; at > offset; at -= CACHE_LINE_BYTES) {
            sum += page[at];
          }
          lanes[kept++] = RowChunks.previousChunk(page, offset);
          lanes[kept++] = RowChunks.previousUsed(page, offset);
        }
      }
      end = kept;
    }
    lanes[2 * LANES] = sum;
  }
}
