package io.skerry.ingest.otlp;

import io.skerry.base.format.Feature;
import io.skerry.ingest.body.Input;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.output.PointWriter;
import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.RequestLabels;

/** Parses one thread's OTLP requests, keeping the buffers of their rows from one to the next. */
public final class OtlpParser {
  private final Input input;
  private final Output output;
  private final OtlpRows rows = new OtlpRows();

  public OtlpParser(Input input, Output output) {
    this.input = input;
    this.output = output;
  }

  public Parsed parse(OtlpEncoding encoding, OtlpSettings settings) {
    RequestLabels labels = input.requestLabels();
    if (input.end() > Limits.OTLP_BODY_BYTES) {
      throw BodyException.overLimit("the decompressed body", Limits.OTLP_BODY_BYTES, "bytes");
    } else if (encoding == OtlpEncoding.JSON) {
      input.copy(OtlpJson.toProtobuf(input));
      input.finish(labels);
    }
    output.allowAbridging(settings.has(Feature.PACKED_KEYS));
    String warning = new OtlpWalk(input, new PointWriter(output, labels), rows, settings).parse();
    return output.build().with(rows.takeDataPoints(), warning);
  }
}
