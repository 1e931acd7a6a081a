package io.skerry.ingest;

import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.KeyValue;
import java.math.BigDecimal;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.core.io.JsonStringEncoder;

/** Turns OpenTelemetry's typed attributes into labels, for one request. */
final class OtlpAttributes {
  private final Map<String, String> labelNames = new HashMap<>();

  /**
   * Attributes whose names become one label have their values joined, in the order of the names.
   */
  Map<String, String> labels(List<KeyValue> attributes) throws PointWriter.Flaw {
    if (attributes.size() > Limits.LABELS) {
      throw new PointWriter.Flaw(Output.TOO_MANY_LABELS);
    }
    Map<String, String> labels = new HashMap<>();
    attributes.stream()
        .sorted(Comparator.comparing(KeyValue::getKey))
        .forEachOrdered(
            attribute ->
                labels.merge(
                    labelNames.computeIfAbsent(attribute.getKey(), OtlpNames::label),
                    text(attribute.getValue()),
                    (first, second) -> first + ";" + second));
    return labels;
  }

  /** A number as it appears in the labels {@code le} and {@code quantile}. */
  static String text(double number) {
    if (!Double.isFinite(number)) {
      return Double.isNaN(number) ? "NaN" : number > 0 ? "+Inf" : "-Inf";
    }
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }

  private static String text(AnyValue value) {
    return switch (value.getValueCase()) {
      case STRING_VALUE -> value.getStringValue();
      case BOOL_VALUE -> Boolean.toString(value.getBoolValue());
      case INT_VALUE -> Long.toString(value.getIntValue());
      case DOUBLE_VALUE -> text(value.getDoubleValue());
      case BYTES_VALUE -> Base64.getEncoder().encodeToString(value.getBytesValue().toByteArray());
      case ARRAY_VALUE ->
          value.getArrayValue().getValuesList().stream()
              .map(OtlpAttributes::json)
              .collect(Collectors.joining(",", "[", "]"));
      case KVLIST_VALUE ->
          value.getKvlistValue().getValuesList().stream()
              .sorted(Comparator.comparing(KeyValue::getKey))
              .map(entry -> quote(entry.getKey()) + ":" + json(entry.getValue()))
              .collect(Collectors.joining(",", "{", "}"));
      default -> "";
    };
  }

  private static String json(AnyValue value) {
    String text = text(value);
    return value.hasStringValue() || value.hasBytesValue()
        ? quote(text)
        : text.isEmpty() ? "null" : text;
  }

  private static String quote(String text) {
    StringBuilder json = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(text, json);
    return json.append('"').toString();
  }
}
