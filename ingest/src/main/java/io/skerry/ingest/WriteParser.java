package io.skerry.ingest;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Partitioner;

/**
 * Parses write requests for one thread, keeping buffers and name caches from one to the next. Bad
 * lines and series are reported in the result; a body that yields nothing throws {@link
 * BodyException}. In both calls an empty database name means that there is none.
 */
public final class WriteParser {
  private static final int KEPT_BUFFER_BYTES = 8 << 20;

  private final Input input = new Input();
  private final Output output;
  private final LineParser lines;
  private final RemoteWriteParser remoteWrite;

  public WriteParser(Partitioner partitioner) {
    output = new Output(partitioner);
    lines = new LineParser(input, output);
    remoteWrite = new RemoteWriteParser(input, output);
  }

  /** Parses InfluxDB line protocol. A line with no timestamp gets {@code nowNanos}. */
  public Parsed lineProtocol(
      Slice body, boolean gzip, Precision precision, String database, long nowNanos) {
    output.reset();
    if (gzip) {
      input.gunzip(body);
    } else {
      input.copy(body);
    }
    input.seal(database);
    lines.parse(precision, nowNanos);
    return output.build();
  }

  /** Parses a snappy-compressed Prometheus remote write request. */
  public Parsed remoteWrite(Slice body, boolean version2, String database) {
    output.reset();
    input.unsnappy(body);
    input.seal(database);
    remoteWrite.parse(version2);
    return output.build();
  }

  /** Whether the last request left buffers so large that this parser should be dropped. */
  public boolean isBloated() {
    return input.array().length > KEPT_BUFFER_BYTES || output.end() > KEPT_BUFFER_BYTES;
  }
}
