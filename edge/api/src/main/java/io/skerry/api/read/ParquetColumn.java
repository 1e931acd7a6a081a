package io.skerry.api.read;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForLong;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * The open page of one column. The library's own column writers take each label of each row singly,
 * and each null; these take a series' labels once, and nulls by the run.
 */
abstract sealed class ParquetColumn {
  final ColumnDescriptor descriptor;
  Statistics<?> statistics;

  ParquetColumn(ColumnDescriptor descriptor) {
    this.descriptor = descriptor;
    statistics = Statistics.createStats(descriptor.getPrimitiveType());
  }

  /** Hands over the page, which has this many rows, and begins the next. */
  abstract void endPage(PageWriter out, int rows, ParquetLevels labels) throws IOException;

  void endRowGroup(PageWriter out) throws IOException {}

  final void write(PageWriter out, int rows, int entries, BytesInput page, Encoding encoding)
      throws IOException {
    out.writePage(page, entries, rows, statistics, Encoding.RLE, Encoding.RLE, encoding);
    statistics = Statistics.createStats(descriptor.getPrimitiveType());
  }

  /** Widens the statistics to a text. The library would keep all of it, and only cut it at last. */
  final void bound(Slice utf8) {
    int length = Math.min(utf8.length(), 2 * ParquetFooter.STATISTICS_TEXT_BYTES);
    while (length > 0
        && length < utf8.length()
        && (utf8.array()[utf8.offset() + length] & 0xC0) == 0x80) {
      length--;
    }
    statistics.updateStats(Binary.fromReusedByteArray(utf8.array(), utf8.offset(), length));
    if (length < utf8.length()) {
      String start = new String(utf8.array(), utf8.offset(), length, StandardCharsets.UTF_8);
      statistics.updateStats(
          Binary.fromString(start + Character.toString(Character.MAX_CODE_POINT)));
    }
  }

  static BytesInput bytesOf(ByteWriter bytes) {
    return BytesInput.from(bytes.array(), 0, bytes.size());
  }

  /** A page's values, given as places of two bytes in a dictionary. */
  static BytesInput asPlaces(ByteWriter packed) {
    // Packed values come in groups of eight.
    int groups = Math.ceilDiv(packed.size(), 8 * Short.BYTES);
    int end = groups * 8 * Short.BYTES;
    Arrays.fill(packed.reserve(end - packed.size()), packed.size(), end, (byte) 0);
    packed.setSize(end);
    return BytesInput.concat(
        BytesInput.from(new byte[] {Short.SIZE}),
        groups == 0 ? BytesInput.empty() : BytesInput.fromUnsignedVarInt(groups << 1 | 1),
        bytesOf(packed));
  }

  /** A column that every row has a number in, and whose neighbours differ little. */
  static final class Times extends ParquetColumn {
    private final ValuesWriter deltas =
        new DeltaBinaryPackingValuesWriterForLong(
            1024, 1 << 20, HeapByteBufferAllocator.getInstance());

    Times(ColumnDescriptor descriptor) {
      super(descriptor);
    }

    void add(long[] times, int from, int to) {
      for (int index = from; index < to; index++) {
        deltas.writeLong(times[index]);
      }
      // A series' points come in order of time.
      statistics.updateStats(times[from]);
      statistics.updateStats(times[to - 1]);
    }

    @Override
    void endPage(PageWriter out, int rows, ParquetLevels labels) throws IOException {
      write(out, rows, rows, deltas.getBytes(), deltas.getEncoding());
      deltas.reset();
    }
  }

  /** An optional column. Values come with their rows in the page, and the others are null. */
  static final class Values extends ParquetColumn {
    private final ByteWriter plain = new ByteWriter();
    private final ParquetLevels.Runs defined = new ParquetLevels.Runs();
    private final ParquetNumbers dictionary = new ParquetNumbers();
    private final ByteWriter places = new ByteWriter();
    private int nextRow;
    private int count;
    private boolean hasNan;

    Values(ColumnDescriptor descriptor) {
      super(descriptor);
    }

    void addFloats(int firstRow, long[] bits, int from, int to) {
      put(firstRow, bits, from, to);
      double lowest = Double.POSITIVE_INFINITY;
      double highest = Double.NEGATIVE_INFINITY;
      for (int index = from; index < to; index++) {
        double value = Double.longBitsToDouble(bits[index]);
        // The library is slow to find that a value changes no statistic.
        if (!(value > lowest && value < highest)) {
          hasNan |= Double.isNaN(value);
          statistics.updateStats(value);
          lowest = value < lowest ? value : lowest;
          highest = value > highest ? value : highest;
        }
      }
    }

    void addIntegers(int firstRow, long[] values, int from, int to) {
      put(firstRow, values, from, to);
      for (int index = from; index < to; index++) {
        statistics.updateStats(values[index]);
      }
    }

    void addText(int row, Slice utf8) {
      define(row, 1);
      plain.writeInt(utf8.length());
      plain.write(utf8);
      bound(utf8);
    }

    int bytes() {
      return plain.size();
    }

    private void put(int firstRow, long[] words, int from, int to) {
      define(firstRow, to - from);
      byte[] array = plain.reserve((to - from) * Long.BYTES);
      int end = plain.size();
      for (int index = from; index < to; index++, end += Long.BYTES) {
        Bytes.putLong(array, end, words[index]);
      }
      plain.setSize(end);
    }

    private void define(int firstRow, int rows) {
      defined.add(false, firstRow - nextRow);
      defined.add(true, rows);
      nextRow = firstRow + rows;
      count += rows;
    }

    @Override
    void endPage(PageWriter out, int rows, ParquetLevels labels) throws IOException {
      defined.add(false, rows - nextRow);
      statistics.incrementNumNulls(rows - count);
      if (hasNan) {
        // Bounds leave NaN out, and DuckDB trusts them. One page without any voids its row group's.
        statistics = Statistics.createStats(descriptor.getPrimitiveType());
        hasNan = false;
      }
      boolean isText =
          descriptor.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY;
      if (!isText && dictionary.encode(plain, places)) {
        write(
            out,
            rows,
            rows,
            BytesInput.concat(defined.finish(), asPlaces(places)),
            Encoding.RLE_DICTIONARY);
      } else {
        write(out, rows, rows, BytesInput.concat(defined.finish(), bytesOf(plain)), Encoding.PLAIN);
      }
      places.reset();
      defined.reset();
      plain.reset();
      nextRow = 0;
      count = 0;
    }

    @Override
    void endRowGroup(PageWriter out) throws IOException {
      dictionary.endRowGroup(out);
    }
  }

  /**
   * A column of the texts that name a series, as places in a dictionary. A place takes two whole
   * bytes, so a series' rows are one pattern copied over and over, which compresses to nothing.
   */
  static final class Names extends ParquetColumn {
    /** What an entry takes besides its text. This also keeps their number under 2^16. */
    static final int ENTRY_BYTES = 128;

    private final Map<Slice, Integer> places = new HashMap<>();
    private final ByteWriter dictionary = new ByteWriter();
    private final ByteWriter pattern = new ByteWriter();
    private final ByteWriter packed = new ByteWriter();

    /** Which rows have a text, in a label's own column. */
    private final ParquetLevels.Runs defined = new ParquetLevels.Runs();

    Names(ColumnDescriptor descriptor) {
      super(descriptor);
    }

    /** Adds a text to those that each of the next rows has. */
    void name(Slice utf8) {
      Integer place = places.get(utf8);
      if (place == null) {
        place = places.size();
        places.put(Slice.of(utf8.toArray()), place);
        dictionary.writeInt(utf8.length());
        dictionary.write(utf8);
      }
      pattern.writeByte(place);
      pattern.writeByte(place >>> Byte.SIZE);
      bound(utf8);
    }

    /** Adds rows with the texts that were named since the last call. */
    void addRows(int rows) {
      int length = rows * pattern.size();
      byte[] array = packed.reserve(length);
      int start = packed.size();
      System.arraycopy(pattern.array(), 0, array, start, pattern.size());
      for (int done = pattern.size(); done < length; done *= 2) {
        System.arraycopy(array, start, array, start + done, Math.min(done, length - done));
      }
      packed.setSize(start + length);
      statistics.incrementNumNulls(length == 0 ? rows : 0);
      defined.add(length > 0, rows);
      pattern.reset();
    }

    long dictionaryBytes() {
      return 2L * dictionary.size() + (long) ENTRY_BYTES * places.size();
    }

    @Override
    void endPage(PageWriter out, int rows, ParquetLevels labels) throws IOException {
      BytesInput page = asPlaces(packed);
      if (descriptor.getMaxDefinitionLevel() == 0) {
        write(out, rows, rows, page, Encoding.RLE_DICTIONARY);
      } else if (descriptor.getMaxRepetitionLevel() == 0) {
        write(out, rows, rows, BytesInput.concat(defined.finish(), page), Encoding.RLE_DICTIONARY);
      } else {
        write(
            out,
            rows,
            labels.entries(),
            BytesInput.concat(labels.finish(), page),
            Encoding.RLE_DICTIONARY);
      }
      packed.reset();
      defined.reset();
    }

    @Override
    void endRowGroup(PageWriter out) throws IOException {
      // Some readers refuse an empty dictionary, which rows without any label would leave.
      if (places.isEmpty()) {
        dictionary.writeInt(0);
      }
      out.writeDictionaryPage(
          new DictionaryPage(bytesOf(dictionary), Math.max(1, places.size()), Encoding.PLAIN));
      places.clear();
      dictionary.reset();
    }
  }
}
