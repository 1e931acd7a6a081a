package io.skerry.ingest;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.body.Input;
import io.skerry.ingest.json.BucketRows;
import io.skerry.ingest.json.JsonLinesParser;
import io.skerry.ingest.lines.LineClock;
import io.skerry.ingest.lines.LineParser;
import io.skerry.ingest.otlp.OtlpEncoding;
import io.skerry.ingest.otlp.OtlpParser;
import io.skerry.ingest.otlp.OtlpSettings;
import io.skerry.ingest.output.FieldSets;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.output.RevisedKeys;
import io.skerry.ingest.remote.RemoteWriteParser;
import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Expiry;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.NumberCache;
import io.skerry.rows.Partitioner;
import org.jspecify.annotations.Nullable;

/**
 * Parses write requests for one thread, keeping buffers and name caches from one to the next. Bad
 * lines and series are reported in the result; a body that yields nothing throws {@link
 * BodyException}.
 */
public final class WriteParser {

  private final Input input;
  private final Output output;
  private final LineParser lines;
  private final RemoteWriteParser remoteWrite;
  private final OtlpParser otlp;
  private @Nullable NumberCache knownKeys;

  private int revision = RevisionMarks.PLAIN;
  private int repeatingRowsBytes = Limits.ROWS_BYTES;

  public WriteParser(Partitioner partitioner) {
    this(partitioner, () -> {});
  }

  /**
   * Makes a parser whose owner bounds the memory of large requests.
   *
   * @param onLarge runs, perhaps many times, before buffers grow past 4 MiB. They stay that large.
   *     It may throw to break the request off
   */
  public WriteParser(Partitioner partitioner, Runnable onLarge) {
    input = new Input(onLarge);
    output = new Output(partitioner, onLarge);
    lines = new LineParser(input, output);
    remoteWrite = new RemoteWriteParser(input, output, partitioner.digests());
    otlp = new OtlpParser(input, output);
  }

  /** From now on, points that are past retention are left out as bad data. */
  public void setExpiry(Expiry expiry) {
    output.setExpiry(expiry);
  }

  /** From now on a label of this name, unless that is empty, becomes a replica's mark. */
  public void setReplicaLabel(String name) {
    output.setReplicaLabel(name);
  }

  /** From now on rows get this revision, and a JSON line may name no other. */
  public void setRevision(int number) {
    revision = number;
  }

  /** From now on, remote write's labels that this table knows are parsed only if a key is read. */
  public void setKnownKeys(@Nullable NumberCache table) {
    knownKeys = table;
  }

  /** From now on this runs many times a second while a request is parsed. It may throw. */
  public void setWatch(Runnable watch) {
    output.effort().setWatch(watch);
  }

  /** See {@link Limits#repeatingRowsBytes}. */
  public void setRepeatingRowsBytes(int bytes) {
    repeatingRowsBytes = bytes;
  }

  /** Parses InfluxDB line protocol. */
  public Parsed lineProtocol(
      Slice body, boolean gzip, Precision precision, RequestLabels labels, LineClock clock) {
    load(body, gzip, labels);
    return revised(lines.parse(precision, clock));
  }

  /** The same, with a clock that stands still. */
  public Parsed lineProtocol(
      Slice body, boolean gzip, Precision precision, RequestLabels labels, long nowNanos) {
    return lineProtocol(body, gzip, precision, labels, LineClock.at(nowNanos));
  }

  /** Parses a snappy-compressed Prometheus remote write request. */
  public Parsed remoteWrite(Slice body, boolean version2, RequestLabels labels) {
    output.reset();
    input.unsnappy(body, /* lasting= */ !version2 && knownKeys != null);
    input.finish(labels);
    output.allowRows(repeatingRowsBytes);
    return revised(remoteWrite.parse(version2, knownKeys));
  }

  /** Parses the JSON lines of an export. */
  public Parsed jsonLines(Slice body, boolean gzip, Precision precision, RequestLabels labels) {
    return jsonLines(body, gzip, precision, labels, null);
  }

  /** The same, and with a reader of buckets those of a restore. */
  public Parsed jsonLines(
      Slice body,
      boolean gzip,
      Precision precision,
      RequestLabels labels,
      @Nullable BucketRows buckets) {
    load(body, gzip, labels);
    output.allowRows(repeatingRowsBytes);
    return checked(JsonLinesParser.parse(input, output, precision, revision, buckets));
  }

  /** Parses OpenTelemetry's metrics. What the result counts as rejected are data points. */
  public Parsed otlp(
      Slice body,
      boolean gzip,
      OtlpEncoding encoding,
      RequestLabels labels,
      OtlpSettings settings) {
    load(body, gzip, labels);
    output.allowRows(repeatingRowsBytes);
    return revised(otlp.parse(encoding, settings));
  }

  private Parsed revised(Parsed plain) {
    return checked(
        revision == RevisionMarks.PLAIN ? plain : RevisedKeys.of(plain, revision, output));
  }

  private static Parsed checked(Parsed parsed) {
    FieldSets.check(parsed.rows().schemas());
    return parsed;
  }

  private void load(Slice body, boolean gzip, RequestLabels labels) {
    output.reset();
    if (gzip) {
      input.gunzip(body);
    } else {
      input.copy(body);
    }
    input.finish(labels);
  }
}
