package io.skerry.lsm.buffer;

/**
 * The addresses of a buffer's rows, grouped by stream and in order of arrival within each. A
 * counting sort over one pass through the pages, since following the links would miss the cache at
 * every row.
 *
 * @param starts the stream in place {@code p} owns {@code addresses[starts[p]..starts[p + 1])}
 */
record RowsByStream(int[] addresses, int[] starts) {
  /** Groups the rows, with the streams in the given order. */
  static RowsByStream of(BufferContents contents, int[] streams) {
    int[] next = new int[streams.length];
    long[] arrivals = list(contents, next);
    int[] starts = new int[streams.length + 1];
    for (int place = 0; place < streams.length; place++) {
      starts[place + 1] = starts[place] + next[streams[place]];
      next[streams[place]] = starts[place];
    }
    int[] addresses = new int[arrivals.length];
    for (long arrival : arrivals) {
      addresses[next[(int) (arrival >>> Integer.SIZE)]++] = (int) arrival;
    }
    return new RowsByStream(addresses, starts);
  }

  /** Each row's stream above its address. Also counts each stream's rows. */
  private static long[] list(BufferContents contents, int[] counts) {
    long[] arrivals = new long[contents.rowCount];
    byte[][] pages = contents.rows.pages();
    int row = 0;
    for (int pageNumber = 1; row < arrivals.length; pageNumber++) {
      byte[] page = pages[pageNumber];
      int offset = 0;
      while (row < arrivals.length) {
        int stream = RowLog.stream(page, offset);
        if (stream < 0) {
          break;
        }
        arrivals[row++] = (long) stream << Integer.SIZE | RowLog.address(pageNumber, offset);
        counts[stream]++;
        offset += RowLog.rowBytes(page, offset);
      }
    }
    return arrivals;
  }
}
