package io.skerry.api.read;

import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.io.PositionOutputStream;

/**
 * A Parquet file's footer, which grows with every row group. It keeps their descriptions coded and
 * compressed, and leaves out the indexes of pages.
 */
final class ParquetFooter {
  /** The most that statistics have of a text. */
  static final int STATISTICS_TEXT_BYTES = 64;

  private static final int HEAP_PER_ROW_GROUP = 48;

  @SuppressWarnings("ArrayRecordComponent")
  private record Packed(byte[] bytes, int plainLength) {}

  private final FileMetaData whole;
  private final QueryBudget budget;
  private final List<Packed> rowGroups = new ArrayList<>();
  private final ZstdCompressor zstd = ZstdCompressor.create();

  /** Takes the end of a file with no rows. */
  ParquetFooter(Slice end, QueryBudget budget) throws IOException {
    whole = footerIn(end);
    this.budget = budget;
  }

  /** Takes the end of a file with only the next row group. */
  void add(Slice end) throws IOException {
    FileMetaData one = footerIn(end).setSchema(List.of());
    one.unsetColumn_orders();
    RowGroup rowGroup = rowGroupOf(one);
    rowGroup.unsetOrdinal();
    for (ColumnChunk chunk : Objects.requireNonNull(rowGroup.getColumns())) {
      chunk.unsetColumn_index_offset();
      chunk.unsetColumn_index_length();
      chunk.unsetOffset_index_offset();
      chunk.unsetOffset_index_length();
    }
    var plain = new ByteArrayOutputStream();
    Util.writeFileMetaData(one, plain);
    byte[] packed = new byte[zstd.maxCompressedLength(plain.size())];
    int length = zstd.compress(plain.toByteArray(), 0, plain.size(), packed, 0, packed.length);
    budget.reserve(HEAP_PER_ROW_GROUP + length);
    rowGroups.add(new Packed(Arrays.copyOf(packed, length), plain.size()));
    whole.setNum_rows(whole.getNum_rows() + rowGroup.getNum_rows());
  }

  void writeTo(PositionOutputStream out) throws IOException {
    long start = out.getPos();
    Util.writeFileMetaData(whole.setRow_groups(new Unpacked()), out);
    if (out.getPos() - start > Integer.MAX_VALUE) {
      throw QueryException.execution("the export is too large for one Parquet file");
    }
    BytesUtils.writeIntLittleEndian(out, (int) (out.getPos() - start));
    out.write(ParquetFileWriter.MAGIC);
  }

  private static RowGroup rowGroupOf(FileMetaData footer) {
    return Objects.requireNonNull(footer.getRow_groups()).getFirst();
  }

  /** A file ends with its footer, that footer's length, and the format's mark. */
  private static FileMetaData footerIn(Slice end) throws IOException {
    int after = end.end() - Integer.BYTES - ParquetFileWriter.MAGIC.length;
    int length = ByteBuffer.wrap(end.array()).order(ByteOrder.LITTLE_ENDIAN).getInt(after);
    return Util.readFileMetaData(new ByteArrayInputStream(end.array(), after - length, length));
  }

  /** Decodes each row group only while it is written. */
  private final class Unpacked extends AbstractList<RowGroup> {
    private final ZstdDecompressor decompressor = ZstdDecompressor.create();

    @Override
    public RowGroup get(int index) {
      Packed packed = rowGroups.get(index);
      byte[] plain = new byte[packed.plainLength];
      decompressor.decompress(packed.bytes, 0, packed.bytes.length, plain, 0, plain.length);
      try {
        return rowGroupOf(Util.readFileMetaData(new ByteArrayInputStream(plain)));
      } catch (IOException impossible) {
        throw new UncheckedIOException(impossible);
      }
    }

    @Override
    public int size() {
      return rowGroups.size();
    }

    /** The library puts the whole footer in its message if the client leaves. */
    @Override
    public String toString() {
      return size() + " row groups";
    }
  }
}
