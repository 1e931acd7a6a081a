package io.skerry.api.read;

import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.promql.model.QueryBudget;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.schema.MessageType;

/** Fits Parquet's file writer to an HTTP answer: it is sent a row group at a time. */
final class ParquetStream {
  /** The footer describes every page and column chunk, so it grows until the end. */
  private static final long FOOTER_BYTES_PER_PAGE = 256;

  private static final long FOOTER_BYTES_PER_CHUNK = 1024;
  private static final int STATISTICS_TEXT_BYTES = 64;

  private final MessageType schema;
  private final QueryBudget budget;
  private final ParquetFileWriter writer;
  private final Zstd zstd = new Zstd();
  private ColumnChunkPageWriteStore rowGroup;
  private long rowGroupRows;

  ParquetStream(MessageType schema, JsonResponse out, QueryBudget budget) throws IOException {
    this.schema = schema;
    this.budget = budget;
    ParquetProperties properties =
        ParquetProperties.builder().withStatisticsTruncateLength(STATISTICS_TEXT_BYTES).build();
    writer =
        new ParquetFileWriter(
            new Answer(out), schema, ParquetFileWriter.Mode.CREATE, 0, 0, null, properties);
    writer.start();
    rowGroup = newRowGroup();
  }

  void endPage(List<ParquetColumn> columns, int rows, ParquetLevels labels) throws IOException {
    if (rows > 0) {
      budget.reserve(FOOTER_BYTES_PER_PAGE * columns.size());
      for (ParquetColumn column : columns) {
        column.endPage(rowGroup.getPageWriter(column.descriptor), rows, labels);
      }
      rowGroupRows += rows;
    }
  }

  /** The compressed size of the row group so far. */
  long bufferedBytes() {
    return schema.getColumns().stream()
        .mapToLong(column -> rowGroup.getPageWriter(column).getMemSize())
        .sum();
  }

  void endRowGroup(List<ParquetColumn> columns) throws IOException {
    if (rowGroupRows > 0) {
      for (ParquetColumn column : columns) {
        column.endRowGroup(rowGroup.getPageWriter(column.descriptor));
      }
      writer.startBlock(rowGroupRows);
      rowGroup.flushToFileWriter(writer);
      writer.endBlock();
      rowGroup.close();
      rowGroup = newRowGroup();
      rowGroupRows = 0;
      budget.reserve(FOOTER_BYTES_PER_CHUNK * columns.size());
    }
  }

  /** Writes the footer, without which no reader takes the file. */
  void finish() throws IOException {
    writer.end(Map.of());
  }

  private ColumnChunkPageWriteStore newRowGroup() {
    return ColumnChunkPageWriteStore.builder()
        .withCompressorProvider(_ -> zstd)
        .withSchema(schema)
        .withAllocator(HeapByteBufferAllocator.getInstance())
        .withColumnIndexTruncateLength(STATISTICS_TEXT_BYTES)
        .build();
  }

  private static final class Answer extends PositionOutputStream implements OutputFile {
    private final JsonResponse out;
    private long position;

    Answer(JsonResponse out) {
      this.out = out;
    }

    @Override
    public void write(int value) {
      out.bytes().writeByte(value);
      position++;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      out.bytes().write(bytes, offset, length);
      position += length;
      out.sendIfFull();
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public PositionOutputStream create(long blockSize) {
      return this;
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSize) {
      return this;
    }

    @Override
    public boolean supportsBlockSize() {
      return false;
    }

    @Override
    public long defaultBlockSize() {
      return 0;
    }
  }

  private static final class Page extends ByteArrayOutputStream {
    byte[] array() {
      return buf;
    }
  }

  /** Compresses with the library that Skerry's own files use. */
  private static final class Zstd implements CompressionCodecFactory.BytesInputCompressor {
    private final ZstdCompressor zstd = ZstdCompressor.create();
    private final Page plain = new Page();
    private final ByteWriter packed = new ByteWriter();

    /** The library copies the result before it calls again. */
    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      plain.reset();
      page.writeAllTo(plain);
      byte[] out = packed.reserve(zstd.maxCompressedLength(plain.size()));
      return BytesInput.from(
          out, 0, zstd.compress(plain.array(), 0, plain.size(), out, 0, out.length));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.ZSTD;
    }

    @Override
    public void release() {}
  }
}
