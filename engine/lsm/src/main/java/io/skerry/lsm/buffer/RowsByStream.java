package io.skerry.lsm.buffer;

/**
 * The addresses of a buffer's rows, grouped by stream and in order of arrival within each. A
 * counting sort over two passes through the pages, since following the links would miss the cache
 * at every row.
 *
 * @param starts the stream in place {@code p} owns {@code addresses[starts[p]..starts[p + 1])}
 */
record RowsByStream(int[] addresses, int[] starts) {
  private interface RowVisitor {
    void visit(int stream, int address);
  }

  /** Groups the rows, with the streams in the given order. */
  static RowsByStream of(BufferContents contents, int[] streams) {
    int[] next = new int[streams.length];
    forEachRow(contents, (stream, _) -> next[stream]++);
    int[] starts = new int[streams.length + 1];
    for (int place = 0; place < streams.length; place++) {
      starts[place + 1] = starts[place] + next[streams[place]];
      next[streams[place]] = starts[place];
    }
    int[] addresses = new int[contents.rowCount];
    forEachRow(contents, (stream, address) -> addresses[next[stream]++] = address);
    return new RowsByStream(addresses, starts);
  }

  private static void forEachRow(BufferContents contents, RowVisitor visitor) {
    byte[][] pages = contents.rows.pages();
    int left = contents.rowCount;
    for (int pageNumber = 1; left > 0; pageNumber++) {
      byte[] page = pages[pageNumber];
      for (int offset = 0; left > 0; left--) {
        int stream = RowLog.stream(page, offset);
        if (stream < 0) {
          break;
        }
        visitor.visit(stream, RowLog.address(pageNumber, offset));
        offset += RowLog.rowBytes(page, offset);
      }
    }
  }
}
