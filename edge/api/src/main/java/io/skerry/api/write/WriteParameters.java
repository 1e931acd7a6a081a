package io.skerry.api.write;

import io.skerry.api.params.Database;
import io.skerry.api.params.ExtraLabel;
import io.skerry.base.RevisionMarks;
import io.skerry.ingest.otlp.OtlpEncoding;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the parameters and headers that decide what a write stores. */
record WriteParameters(HttpExchange exchange) {
  private static final String PROTOBUF = "application/x-protobuf";
  private static final String PROTO_1 = "prometheus.writerequest";
  private static final String PROTO_2 = "io.prometheus.write.v2.request";
  private static final Function<HttpExchange, OfUrl> OF_URL = WriteParameters::readUrl;

  /**
   * What a URL says, which agents repeat for ever. Only some protocols have a precision, so that is
   * null unless it is given and sound.
   */
  private record OfUrl(
      boolean acceptsPartial,
      int revision,
      RequestLabels labels,
      boolean hasPrecision,
      @Nullable Precision precision) {}

  private static OfUrl readUrl(HttpExchange exchange) {
    var sent = new WriteParameters(exchange);
    boolean acceptsPartial = sent.readAcceptsPartial();
    int revision = sent.readRevision();
    RequestLabels labels = readLabels(exchange);
    try {
      Precision precision = sent.readPrecision();
      return new OfUrl(acceptsPartial, revision, labels, precision != null, precision);
    } catch (HttpException _) {
      return new OfUrl(acceptsPartial, revision, labels, true, null);
    }
  }

  /** From {@code db}, {@code bucket}, {@code rp} and {@code extra_label}. */
  RequestLabels labels() {
    return exchange.derive(OF_URL).labels;
  }

  int revision() {
    return exchange.derive(OF_URL).revision;
  }

  /** InfluxDB 3's switch: whether good lines are stored although others are bad. */
  boolean acceptsPartial() {
    return exchange.derive(OF_URL).acceptsPartial;
  }

  Precision precision(Precision byDefault) {
    OfUrl url = exchange.derive(OF_URL);
    Precision given = url.hasPrecision && url.precision == null ? readPrecision() : url.precision;
    return given == null ? byDefault : given;
  }

  private static RequestLabels readLabels(HttpExchange exchange) {
    Map<String, String> labels = new HashMap<>();
    Database database = Database.of(exchange);
    if (!database.name().isEmpty()) {
      add(labels, "db", database.name());
    }
    if (!database.policyLabel().isEmpty()) {
      add(labels, "rp", database.policyLabel());
    }
    ExtraLabel.of(exchange).forEach(label -> add(labels, label.name(), label.value()));
    return RequestLabels.of(labels);
  }

  private @Nullable Precision readPrecision() {
    String unit = text("precision");
    if (unit.isEmpty()) {
      return null;
    }
    return Precision.named(unit)
        .orElseThrow(
            () ->
                new HttpException(
                    400, "precision " + unit + " is not one of ns, us, ms, s, m, h and auto"));
  }

  /** An empty one is refused, since an unset shell variable must not make a correction plain. */
  private int readRevision() {
    String text = exchange.parameter("revision");
    if (exchange.parameter("max_revision") != null) {
      throw new HttpException(400, "max_revision is for reads, and a write takes revision");
    } else if (text == null) {
      return RevisionMarks.PLAIN;
    }
    int revision = RevisionMarks.parse(text);
    if (revision <= RevisionMarks.PLAIN) {
      throw new HttpException(
          400,
          "revision must be a whole number from 1 to %d; leave it out of a plain write"
              .formatted(RevisionMarks.HIGHEST));
    }
    return revision;
  }

  private boolean readAcceptsPartial() {
    return switch (text("accept_partial").toLowerCase(Locale.ROOT)) {
      case "", "true" -> true;
      case "false" -> false;
      default -> throw new HttpException(400, "accept_partial must be true or false");
    };
  }

  boolean isGzip() {
    String encoding = header("content-encoding");
    return switch (encoding) {
      case "gzip", "x-gzip" -> true;
      case "", "identity" -> false;
      default -> throw unsupported("Content-Encoding " + encoding, "gzip or none");
    };
  }

  OtlpEncoding otlpEncoding() {
    return namedOtlpEncoding()
        .orElseThrow(() -> unsupportedType("application/x-protobuf or application/json"));
  }

  Style otlpStyle() {
    return namedOtlpEncoding().<Style>map(Style.Otlp::new).orElse(Style.PLAIN);
  }

  private Optional<OtlpEncoding> namedOtlpEncoding() {
    return Stream.of(OtlpEncoding.values())
        .filter(encoding -> header("content-type").startsWith(encoding.contentType()))
        .findAny();
  }

  /** Some senders mislabel a good remote write, so this is asked only of one that is not. */
  void checkIsProtobuf() {
    String type = header("content-type");
    if (!type.isEmpty() && !type.startsWith(PROTOBUF)) {
      throw unsupportedType(PROTOBUF);
    }
  }

  /** Whether a remote write is of version 2.0 rather than 1.0. */
  boolean isRemoteWrite2() {
    String encoding = header("content-encoding");
    if (!encoding.isEmpty() && !encoding.equals("snappy")) {
      throw unsupported("Content-Encoding " + encoding, "snappy");
    }
    String proto = proto();
    if (!proto.equals(PROTO_1) && !proto.equals(PROTO_2)) {
      throw unsupported("the message " + proto, "remote write 1.0 or 2.0");
    }
    return proto.equals(PROTO_2);
  }

  /** The answer that the sender expects, however the request ends. */
  Style remoteWriteStyle() {
    return proto().equals(PROTO_2) ? Style.REMOTE_WRITE_2 : Style.REMOTE_WRITE_1;
  }

  private String proto() {
    String type = header("content-type");
    if (type.equals(PROTOBUF)) {
      return PROTO_1;
    }
    for (String parameter : type.split(";", -1)) {
      String[] pair = parameter.split("=", 2);
      if (pair.length == 2 && pair[0].strip().equals("proto")) {
        return pair[1].replace("\"", "").strip();
      }
    }
    return PROTO_1;
  }

  private static void add(Map<String, String> labels, String name, String value) {
    String earlier = labels.put(name, value);
    if (earlier != null && !earlier.equals(value)) {
      throw new HttpException(
          400,
          "the parameters give the label %s as both %s and %s".formatted(name, earlier, value));
    }
  }

  private String text(String name) {
    return Objects.requireNonNullElse(exchange.parameter(name), "");
  }

  private String header(String name) {
    return Objects.requireNonNullElse(exchange.header(name), "").strip().toLowerCase(Locale.ROOT);
  }

  private HttpException unsupportedType(String wanted) {
    return unsupported("Content-Type '" + header("content-type") + "'", wanted);
  }

  private static HttpException unsupported(String what, String wanted) {
    return new HttpException(415, what + " is not supported; send " + wanted);
  }
}
