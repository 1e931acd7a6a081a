package io.skerry.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.util.JsonFormat;
import io.opentelemetry.proto.collector.metrics.v1.ExportMetricsServiceRequest;
import io.opentelemetry.proto.collector.metrics.v1.ExportMetricsServiceResponse;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.io.JsonStringEncoder;

/** The two encodings of OTLP over HTTP. An answer has that of its request. */
public enum OtlpEncoding {
  PROTOBUF("application/x-protobuf"),
  JSON("application/json");

  private static final int STATUS_MESSAGE_FIELD = 2;
  private static final int CAUSE_LENGTH = 300;

  private final String contentType;

  OtlpEncoding(String contentType) {
    this.contentType = contentType;
  }

  public String contentType() {
    return contentType;
  }

  /** The body of a 200, which is also how OTLP reports points that were left out. */
  public byte[] success(int rejectedPoints, String causes) {
    var response = ExportMetricsServiceResponse.newBuilder();
    if (rejectedPoints > 0) {
      response
          .getPartialSuccessBuilder()
          .setRejectedDataPoints(rejectedPoints)
          .setErrorMessage(causes);
    }
    return this == PROTOBUF
        ? response.build().toByteArray()
        : toJson(response.build()).getBytes(UTF_8);
  }

  /** The body of a failure: a {@code google.rpc.Status}, of which OTLP needs only the message. */
  public byte[] failure(String cause) {
    if (this == JSON) {
      StringBuilder json = new StringBuilder("{\"message\":\"");
      JsonStringEncoder.getInstance().quoteAsString(cause, json);
      return json.append("\"}").toString().getBytes(UTF_8);
    }
    var message =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.copyFromUtf8(cause));
    return UnknownFieldSet.newBuilder()
        .addField(STATUS_MESSAGE_FIELD, message.build())
        .build()
        .toByteArray();
  }

  ExportMetricsServiceRequest decode(Input input) {
    var request = ExportMetricsServiceRequest.newBuilder();
    try {
      if (this == PROTOBUF) {
        return request.mergeFrom(input.array(), 0, input.end()).build();
      }
      input.checkIsText();
      if (!Words.isUtf8(input.array(), 0, input.end())) {
        throw BodyException.undecodable(Output.NOT_UTF8);
      }
      String text = new String(input.array(), 0, input.end(), UTF_8);
      checkIsOneValue(text);
      JsonFormat.parser().ignoringUnknownFields().merge(text, request);
      if (request.getResourceMetricsCount() == 0) {
        // Unknown fields are to be skipped, but a body of nothing else is not metrics at all.
        JsonFormat.parser().merge(text, request);
      }
      return request.build();
    } catch (InvalidProtocolBufferException | JacksonException broken) {
      String cause = String.valueOf(broken.getMessage());
      throw BodyException.undecodable(
          "the body is not OTLP metrics as %s: %s"
              .formatted(contentType, cause.substring(0, Math.min(cause.length(), CAUSE_LENGTH))));
    }
  }

  /** The protobuf library stops at the end of the first value, and would drop any others. */
  private static void checkIsOneValue(String text) {
    try (JsonParser json =
        JsonLinesParser.JSON.createParser(
            ObjectReadContext.empty(), text.replaceFirst("^\uFEFF", ""))) {
      json.nextToken();
      json.skipChildren();
      if (json.nextToken() != null) {
        throw BodyException.undecodable("the body holds several OTLP requests; send each alone");
      }
    }
  }

  private static String toJson(Message message) {
    try {
      return JsonFormat.printer().omittingInsignificantWhitespace().print(message);
    } catch (InvalidProtocolBufferException impossible) {
      throw new IllegalStateException("only a message with an Any can fail to print", impossible);
    }
  }
}
