package io.skerry.api.read;

import static com.google.protobuf.CodedOutputStream.computeUInt64SizeNoTag;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import io.airlift.compress.v3.snappy.SnappyCompressor;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryException;
import io.skerry.series.LabelKeys;
import java.io.IOException;
import java.util.List;
import java.util.zip.CRC32C;

/** Writes the answer to a remote read in either of its forms, a part at a time. */
final class RemoteReadResponse {
  static final String SAMPLES_TYPE = "application/x-protobuf";
  static final String CHUNKS_TYPE =
      "application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse";

  /** Clients take frames of up to 50 MB, and not all of them join a series that has several. */
  private static final int SERIES_BYTES_MAX = 49_990_000;

  /** Snappy refers no further back than this, so parts of this size pack as well as the whole. */
  private static final int SNAPPY_PART_BYTES = 64 << 10;

  private final JsonResponse out;
  private final ByteWriter message = new ByteWriter();
  private final ByteWriter scratch = new ByteWriter();

  RemoteReadResponse(JsonResponse out) {
    this.out = out;
  }

  /** A {@code ReadResponse}, as one block of Snappy. */
  void writeSamples(List<List<RemoteSeries>> results) throws IOException {
    long[] resultBytes = new long[results.size()];
    long totalBytes = 0;
    for (int query = 0; query < results.size(); query++) {
      resultBytes[query] =
          results.get(query).stream().mapToLong(series -> fieldBytes(bytesOf(series))).sum();
      totalBytes += fieldBytes(resultBytes[query]);
    }
    if (totalBytes > Integer.MAX_VALUE) {
      throw QueryException.execution("the samples take over 2 GiB: ask for fewer, or for chunks");
    }
    SnappyCompressor snappy = SnappyCompressor.create();
    out.bytes().writeVarLong(totalBytes);
    for (int query = 0; query < results.size(); query++) {
      beginField(1, resultBytes[query], message);
      for (RemoteSeries series : results.get(query)) {
        beginField(1, bytesOf(series), message);
        writeLabels(series.labels().key());
        for (int i = 0; i < series.size(); i++) {
          beginField(2, sampleBytes(series.millis()[i]), message);
          message.writeByte(1 << 3 | WIRETYPE_FIXED64);
          message.writeLong(Double.doubleToRawLongBits(series.values()[i]));
          writeNumber(2, series.millis()[i], message);
          if (message.size() >= SNAPPY_PART_BYTES) {
            compressPart(snappy);
          }
        }
      }
    }
    compressPart(snappy);
  }

  /** A block is its length and then its elements, so those of several blocks can share one. */
  private void compressPart(SnappyCompressor snappy) throws IOException {
    int room = snappy.maxCompressedLength(message.size());
    byte[] block = scratch.reserve(room);
    int end = snappy.compress(message.array(), 0, message.size(), block, 0, room);
    int start = computeUInt64SizeNoTag(message.size());
    out.bytes().write(block, start, end - start);
    message.reset();
    out.sendIfFull();
  }

  /** A frame with a {@code ChunkedReadResponse} for each series. */
  void writeChunks(List<List<RemoteSeries>> results) throws IOException {
    var chunk = new XorChunk();
    for (int query = 0; query < results.size(); query++) {
      for (RemoteSeries series : results.get(query)) {
        long[] millis = series.millis();
        for (int from = 0; from < series.size(); from += XorChunk.SAMPLES_MAX) {
          if (from == 0) {
            writeLabels(series.labels().key());
          }
          int to = Math.min(series.size(), from + XorChunk.SAMPLES_MAX);
          writeChunk(millis[from], millis[to - 1], chunk.encode(millis, series.values(), from, to));
          if (message.size() > SERIES_BYTES_MAX) {
            throw QueryException.execution(
                "one series' chunks take over 50 MB: ask for a shorter time");
          } else if (to == series.size()) {
            sendFrame(query);
          }
        }
      }
    }
  }

  private void writeChunk(long firstMillis, long lastMillis, Slice data) {
    int xorEncoding = 1;
    scratch.reset();
    writeNumber(1, firstMillis, scratch);
    writeNumber(2, lastMillis, scratch);
    writeNumber(3, xorEncoding, scratch);
    beginField(4, data.length(), scratch);
    beginField(2, (long) scratch.size() + data.length(), message);
    message.write(scratch.slice());
    message.write(data);
  }

  private void sendFrame(int query) throws IOException {
    scratch.reset();
    writeNumber(2, query, scratch);
    beginField(1, message.size(), scratch);
    var checksum = new CRC32C();
    checksum.update(scratch.array(), 0, scratch.size());
    checksum.update(message.array(), 0, message.size());
    out.bytes().writeVarInt(scratch.size() + message.size());
    out.bytes().writeInt(Integer.reverseBytes((int) checksum.getValue()));
    out.bytes().write(scratch.slice());
    out.bytes().write(message.slice());
    message.reset();
    out.sendIfFull();
  }

  /** A key's names and values have their lengths before them, as protobuf's strings do. */
  private void writeLabels(byte[] key) {
    for (int start = 0; start < key.length; ) {
      int value = LabelKeys.end(LabelKeys.spanAt(key, start));
      int end = LabelKeys.labelEnd(key, start);
      beginField(1, 2L + end - start, message);
      message.writeByte(1 << 3 | WIRETYPE_LENGTH_DELIMITED);
      message.write(key, start, value - start);
      message.writeByte(2 << 3 | WIRETYPE_LENGTH_DELIMITED);
      message.write(key, value, end - value);
      start = end;
    }
  }

  private static long bytesOf(RemoteSeries series) {
    byte[] key = series.labels().key();
    long bytes = 0;
    for (int start = 0; start < key.length; start = LabelKeys.labelEnd(key, start)) {
      bytes += fieldBytes(2L + LabelKeys.labelEnd(key, start) - start);
    }
    for (int i = 0; i < series.size(); i++) {
      bytes += fieldBytes(sampleBytes(series.millis()[i]));
    }
    return bytes;
  }

  private static int sampleBytes(long millis) {
    return 2 + Long.BYTES + computeUInt64SizeNoTag(millis);
  }

  private static long fieldBytes(long contentBytes) {
    return 1 + computeUInt64SizeNoTag(contentBytes) + contentBytes;
  }

  private static void beginField(int field, long contentBytes, ByteWriter to) {
    to.writeByte(field << 3 | WIRETYPE_LENGTH_DELIMITED);
    to.writeVarLong(contentBytes);
  }

  private static void writeNumber(int field, long value, ByteWriter to) {
    to.writeByte(field << 3 | WIRETYPE_VARINT);
    to.writeVarLong(value);
  }
}
