package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import io.airlift.compress.v3.snappy.SnappyCompressor;
import io.airlift.compress.v3.snappy.SnappyDecompressor;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;

/** Speaks Prometheus' remote protocols, and spells answers so that two servers' can be compared. */
final class RemoteReader {
  private RemoteReader() {}

  /** A message, from field numbers that alternate with values. */
  static ByteString message(Object... fields) {
    var message = UnknownFieldSet.newBuilder();
    for (int i = 0; i < fields.length; i += 2) {
      Field.Builder field = Field.newBuilder();
      switch (fields[i + 1]) {
        case Double value -> field.addFixed64(Double.doubleToRawLongBits(value));
        case Number whole -> field.addVarint(whole.longValue());
        case ByteString inner -> field.addLengthDelimited(inner);
        case Object text -> field.addLengthDelimited(ByteString.copyFromUtf8(text.toString()));
      }
      message.mergeField((Integer) fields[i], field.build());
    }
    return message.build().toByteString();
  }

  static HttpResponse<byte[]> post(String url, ByteString message, String... headers)
      throws IOException, InterruptedException {
    SnappyCompressor snappy = SnappyCompressor.create();
    byte[] body = new byte[snappy.maxCompressedLength(message.size())];
    int length = snappy.compress(message.toByteArray(), 0, message.size(), body, 0, body.length);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url))
            .header("Content-Encoding", "snappy")
            .POST(HttpRequest.BodyPublishers.ofByteArray(body, 0, length));
    if (headers.length > 0) {
      request.headers(headers);
    }
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    }
  }

  /** A line for each series, with its query's number. */
  static List<String> samples(String url, ByteString request, String... headers) throws Exception {
    HttpResponse<byte[]> answer = post(url, request, headers);
    assertThat(answer.headers().firstValue("content-encoding")).contains("snappy");
    byte[] body = answer.body();
    byte[] plain = new byte[CodedInputStream.newInstance(body).readRawVarint32()];
    SnappyDecompressor.create().decompress(body, 0, body.length, plain, 0, plain.length);
    List<String> lines = new ArrayList<>();
    List<UnknownFieldSet> results = parts(UnknownFieldSet.parseFrom(plain), 1);
    for (int query = 0; query < results.size(); query++) {
      for (UnknownFieldSet series : parts(results.get(query), 1)) {
        var line = new StringBuilder(query + labels(series));
        for (UnknownFieldSet sample : parts(series, 2)) {
          long bits = sample.getField(1).getFixed64List().stream().findAny().orElse(0L);
          line.append(" %d:%x".formatted(number(sample, 2), bits));
        }
        lines.add(line.toString());
      }
    }
    return lines;
  }

  /** A line for each chunk, without the zeros that pad its end. */
  static List<String> chunks(String url, ByteString request) throws Exception {
    HttpResponse<byte[]> answer = post(url, request.concat(message(2, 1)));
    assertThat(answer.headers().firstValue("content-type"))
        .contains("application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse");
    List<String> lines = new ArrayList<>();
    for (var in = CodedInputStream.newInstance(answer.body()); !in.isAtEnd(); ) {
      int length = in.readRawVarint32();
      int stated = Integer.reverseBytes(in.readRawLittleEndian32());
      byte[] bytes = in.readRawBytes(length);
      var checksum = new CRC32C();
      checksum.update(bytes);
      assertThat(stated).isEqualTo((int) checksum.getValue());
      UnknownFieldSet frame = UnknownFieldSet.parseFrom(bytes);
      for (UnknownFieldSet series : parts(frame, 1)) {
        for (UnknownFieldSet chunk : parts(series, 2)) {
          byte[] data = chunk.getField(4).getLengthDelimitedList().getFirst().toByteArray();
          lines.add(
              number(frame, 2)
                  + labels(series)
                  + List.of(number(chunk, 1), number(chunk, 2), number(chunk, 3))
                  + HexFormat.of().formatHex(data).replaceFirst("0+$", ""));
        }
      }
    }
    return lines;
  }

  private static String labels(UnknownFieldSet series) throws IOException {
    List<String> texts = new ArrayList<>();
    for (UnknownFieldSet label : parts(series, 1)) {
      for (int field = 1; field <= 2; field++) {
        texts.add(label.getField(field).getLengthDelimitedList().getFirst().toStringUtf8());
      }
    }
    return texts.toString();
  }

  private static List<UnknownFieldSet> parts(UnknownFieldSet message, int field)
      throws IOException {
    List<UnknownFieldSet> parts = new ArrayList<>();
    for (ByteString bytes : message.getField(field).getLengthDelimitedList()) {
      parts.add(UnknownFieldSet.parseFrom(bytes));
    }
    return parts;
  }

  private static long number(UnknownFieldSet message, int field) {
    return message.getField(field).getVarintList().stream().findAny().orElse(0L);
  }
}
