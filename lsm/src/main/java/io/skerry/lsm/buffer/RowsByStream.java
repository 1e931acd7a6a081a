package io.skerry.lsm.buffer;

import io.skerry.rows.ValueReader;

/**
 * The addresses of a buffer's rows, grouped by stream and in order of arrival within each. A
 * counting sort over one pass through the pages, since following the links would miss the cache at
 * every row.
 *
 * @param starts stream {@code s} owns {@code addresses[starts[s]..starts[s + 1])}
 */
record RowsByStream(int[] addresses, int[] starts) {
  static RowsByStream of(BufferContents contents) {
    long[] arrivals = new long[contents.rowCount];
    int[] starts = new int[contents.streamCount + 2];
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
        starts[stream + 2]++;
        int length = RowLog.valuesLength(page, offset);
        offset += RowLog.HEADER_BYTES;
        offset =
            length < RowLog.LONG_VALUES ? offset + length : end(contents, stream, page, offset);
      }
    }
    for (int index = 2; index < starts.length; index++) {
      starts[index] += starts[index - 1];
    }
    int[] addresses = new int[arrivals.length];
    for (long arrival : arrivals) {
      addresses[starts[(int) (arrival >>> Integer.SIZE) + 1]++] = (int) arrival;
    }
    return new RowsByStream(addresses, starts);
  }

  private static int end(BufferContents contents, int stream, byte[] page, int valuesOffset) {
    ValueReader values = new ValueReader();
    values.reset(page, valuesOffset);
    int fields = contents.metricsOfSchema[Streams.schema(contents.records, stream)].length;
    for (int field = 0; field < fields; field++) {
      values.next();
    }
    return values.position();
  }
}
