package io.skerry.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.opentelemetry.proto.collector.metrics.v1.ExportMetricsServiceResponse;

/** The two encodings of OTLP over HTTP. An answer has that of its request. */
public enum OtlpEncoding {
  PROTOBUF("application/x-protobuf"),
  JSON("application/json");

  private static final int STATUS_MESSAGE_FIELD = 2;

  private final String contentType;

  OtlpEncoding(String contentType) {
    this.contentType = contentType;
  }

  public String contentType() {
    return contentType;
  }

  /** The body of a 200, which is also how OTLP warns, and reports points that were left out. */
  public byte[] success(int rejectedPoints, String causes) {
    boolean partial = rejectedPoints > 0 || !causes.isEmpty();
    if (this == JSON && partial) {
      return "{\"partialSuccess\":{\"rejectedDataPoints\":\"%s\",\"errorMessage\":%s}}"
          .formatted(rejectedPoints, OtlpAttributes.quote(causes))
          .getBytes(UTF_8);
    } else if (this == JSON) {
      return "{}".getBytes(UTF_8);
    }
    var response = ExportMetricsServiceResponse.newBuilder();
    if (partial) {
      response
          .getPartialSuccessBuilder()
          .setRejectedDataPoints(rejectedPoints)
          .setErrorMessage(causes);
    }
    return response.build().toByteArray();
  }

  /** The body of a failure: a {@code google.rpc.Status}, of which OTLP needs only the message. */
  public byte[] failure(String cause) {
    if (this == JSON) {
      return ("{\"message\":" + OtlpAttributes.quote(cause) + "}").getBytes(UTF_8);
    }
    var message =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.copyFromUtf8(cause));
    return UnknownFieldSet.newBuilder()
        .addField(STATUS_MESSAGE_FIELD, message.build())
        .build()
        .toByteArray();
  }
}
