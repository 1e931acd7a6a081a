package io.skerry.api.read;

import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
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
import org.jspecify.annotations.Nullable;

/** Fits Parquet's file writer to an HTTP answer: it is sent a row group at a time. */
final class ParquetStream {
  /** What the library notes of a page, until its row group ends. */
  private static final long HEAP_PER_PAGE = 256;

  private final MessageType schema;
  private final QueryBudget budget;
  private final Answer answer;
  private final ParquetFooter footer;
  private final Zstd zstd = new Zstd();
  private ColumnChunkPageWriteStore rowGroup;
  private long rowGroupRows;
  private long rowGroupPages;

  ParquetStream(MessageType schema, JsonResponse out, QueryBudget budget) throws IOException {
    this.schema = schema;
    this.budget = budget;
    answer = new Answer(out);
    answer.write(ParquetFileWriter.MAGIC);
    footer = new ParquetFooter(end(newWriter()), budget);
    rowGroup = newRowGroup();
  }

  void endPage(List<ParquetColumn> columns, int rows, ParquetLevels labels) throws IOException {
    if (rows > 0) {
      budget.reserve(HEAP_PER_PAGE * columns.size());
      rowGroupPages += columns.size();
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
      ParquetFileWriter writer = newWriter();
      writer.startBlock(rowGroupRows);
      rowGroup.flushToFileWriter(writer);
      writer.endBlock();
      rowGroup.close();
      rowGroup = newRowGroup();
      rowGroupRows = 0;
      budget.release(HEAP_PER_PAGE * rowGroupPages);
      rowGroupPages = 0;
      footer.add(end(writer));
    }
  }

  /** Writes the footer, without which no reader takes the file. */
  void finish() throws IOException {
    footer.writeTo(answer);
  }

  /**
   * A writer holds a description of every page until it ends. So each row group has its own, whose
   * start and end are kept out of the answer.
   */
  private ParquetFileWriter newWriter() throws IOException {
    ParquetProperties properties =
        ParquetProperties.builder()
            .withStatisticsTruncateLength(ParquetFooter.STATISTICS_TEXT_BYTES)
            .build();
    var writer =
        new ParquetFileWriter(
            answer, schema, ParquetFileWriter.Mode.CREATE, 0, 0, null, properties);
    answer.aside = new ByteWriter();
    writer.start();
    answer.aside = null;
    return writer;
  }

  private Slice end(ParquetFileWriter writer) throws IOException {
    var end = new ByteWriter();
    answer.aside = end;
    writer.end(Map.of());
    answer.aside = null;
    return end.slice();
  }

  private ColumnChunkPageWriteStore newRowGroup() {
    return ColumnChunkPageWriteStore.builder()
        .withCompressorProvider(_ -> zstd)
        .withSchema(schema)
        .withAllocator(HeapByteBufferAllocator.getInstance())
        .withColumnIndexTruncateLength(ParquetFooter.STATISTICS_TEXT_BYTES)
        .build();
  }

  private static final class Answer extends PositionOutputStream implements OutputFile {
    private final JsonResponse out;
    private long position;

    /** If set, it takes what is written, which then is no part of the answer. */
    @Nullable ByteWriter aside;

    Answer(JsonResponse out) {
      this.out = out;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (aside != null) {
        aside.write(bytes, offset, length);
        return;
      }
      out.bytes().write(bytes, offset, length);
      position += length;
      out.sendIfFull();
    }

    @Override
    public long getPos() {
      return position + (aside == null ? 0 : aside.size());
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
