package io.skerry.api.read;

import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.skerry.promql.model.QueryBudget;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.ParquetConfiguration;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** Fits Parquet's writer to an HTTP answer: it is sent a row group at a time. */
final class ParquetStream {
  private static final long ROW_GROUP_BYTES = 4 << 20;
  private static final int ROW_GROUP_ROWS = 500_000;
  private static final int PAGE_BYTES = 256 << 10;
  private static final int PAGE_ROWS = 100_000;

  /** The writer looks at its size after this many rows at most, which may each have a long text. */
  private static final int ROWS_BETWEEN_CHECKS = 32;

  /** For a row group with its dictionaries and open pages. */
  private static final long WORKING_BYTES = 4 * ROW_GROUP_BYTES;

  /** The footer describes every page, so it grows until the end. */
  private static final long FOOTER_BYTES_PER_PAGE = 1024;

  private final ParquetWriter<Consumer<RecordConsumer>> writer;

  ParquetStream(MessageType schema, JsonResponse out, QueryBudget budget) throws IOException {
    budget.reserve(WORKING_BYTES);
    writer =
        new Builder(new Answer(out), schema)
            .withConf(new PlainParquetConfiguration())
            .withCodecFactory(new Zstd(budget))
            .withCompressionCodec(CompressionCodecName.ZSTD)
            .withRowGroupSize(ROW_GROUP_BYTES)
            .withRowGroupRowCountLimit(ROW_GROUP_ROWS)
            .withPageSize(PAGE_BYTES)
            .withDictionaryPageSize(PAGE_BYTES)
            .withPageRowCountLimit(PAGE_ROWS)
            .withMinRowCountForPageSizeCheck(ROWS_BETWEEN_CHECKS)
            .withMaxRowCountForPageSizeCheck(ROWS_BETWEEN_CHECKS)
            .withStatisticsTruncateLength(64)
            .build();
  }

  /** Adds a row, whose fields the argument gives. */
  void write(Consumer<RecordConsumer> row) throws IOException {
    writer.write(row);
  }

  /** Writes the footer, without which no reader takes the file. */
  void finish() throws IOException {
    writer.close();
  }

  private static final class Builder
      extends ParquetWriter.Builder<Consumer<RecordConsumer>, Builder> {
    private final MessageType schema;

    Builder(OutputFile file, MessageType schema) {
      super(file);
      this.schema = schema;
    }

    @Override
    protected Builder self() {
      return this;
    }

    @Override
    protected WriteSupport<Consumer<RecordConsumer>> getWriteSupport(ParquetConfiguration unused) {
      return new Rows(schema);
    }

    @Override
    @SuppressWarnings("deprecation") // It is abstract all the same.
    protected WriteSupport<Consumer<RecordConsumer>> getWriteSupport(Configuration unused) {
      return new Rows(schema);
    }
  }

  private static final class Rows extends WriteSupport<Consumer<RecordConsumer>> {
    private final WriteContext context;
    private @Nullable RecordConsumer record;

    Rows(MessageType schema) {
      context = new WriteContext(schema, Map.of());
    }

    @Override
    public WriteContext init(ParquetConfiguration unused) {
      return context;
    }

    @Override
    @SuppressWarnings("deprecation") // It is abstract all the same.
    public WriteContext init(Configuration unused) {
      return context;
    }

    @Override
    public void prepareForWrite(RecordConsumer consumer) {
      record = consumer;
    }

    @Override
    public void write(Consumer<RecordConsumer> row) {
      RecordConsumer current = Objects.requireNonNull(record);
      current.startMessage();
      row.accept(current);
      current.endMessage();
    }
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

  /** Compresses with the library that Skerry's own files use, and so also sees every page. */
  private record Zstd(ZstdCompressor zstd, QueryBudget budget)
      implements CompressionCodecFactory, CompressionCodecFactory.BytesInputCompressor {
    Zstd(QueryBudget budget) {
      this(ZstdCompressor.create(), budget);
    }

    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      budget.reserve(FOOTER_BYTES_PER_PAGE);
      byte[] plain = page.toInputStream().readAllBytes();
      byte[] packed = new byte[zstd.maxCompressedLength(plain.length)];
      return BytesInput.from(
          packed, 0, zstd.compress(plain, 0, plain.length, packed, 0, packed.length));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.ZSTD;
    }

    @Override
    public BytesInputCompressor getCompressor(CompressionCodecName name) {
      return this;
    }

    @Override
    public BytesInputDecompressor getDecompressor(CompressionCodecName name) {
      throw new UnsupportedOperationException("an export reads no Parquet");
    }

    @Override
    public void release() {}
  }
}
