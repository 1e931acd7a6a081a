package io.skerry.ingest.otlp;

import static io.skerry.ingest.body.Protobuf.SIZED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.body.Protobuf;
import io.skerry.ingest.body.Words;
import io.skerry.ingest.otlp.LabelSet.Label;
import io.skerry.ingest.output.Effort;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.output.PointWriter.Flaw;
import io.skerry.ingest.request.Limits;
import io.skerry.rows.Rows;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Turns OpenTelemetry's typed attributes into labels, for one request. The attributes of a
 * resource, scope or point are {@link #read} and then {@link #labels taken}.
 */
final class OtlpAttributes {
  private record Attribute(Slice key, Label label) {}

  private static final int KEY = KeyValue.KEY_FIELD_NUMBER << 3 | SIZED;
  private static final int VALUE = KeyValue.VALUE_FIELD_NUMBER << 3 | SIZED;
  private static final int STRING = AnyValue.STRING_VALUE_FIELD_NUMBER << 3 | SIZED;

  /** No value of this size on the wire has a text that fits a key. */
  private static final int VALUE_BYTES_MAX = 16 * Rows.MAX_KEY_BYTES;

  private static final int NAMES_KEPT = 10_000;

  private static final Comparator<Attribute> ORDER =
      (left, right) -> {
        int order = Arrays.compareUnsigned(left.label.name(), right.label.name());
        return order != 0 ? order : Slice.compare(left.key, right.key);
      };

  private final byte[] text;
  private final String prefix;
  private final OtlpNaming naming;
  private final CommandLines commandLines;
  private final Effort effort;
  private final StringBuilder spelled = new StringBuilder();
  private final Protobuf in = new Protobuf();
  private final Map<Slice, byte[]> names = new HashMap<>();
  private final List<Attribute> attributes = new ArrayList<>();

  /** See {@link #ambiguousKey}. */
  private String ambiguousKey = "";

  /** The prefix goes before the name of each label. */
  OtlpAttributes(byte[] text, String prefix, OtlpSettings settings, Effort effort) {
    naming = settings.naming();
    commandLines = new CommandLines(settings);
    this.effort = effort;
    this.text = text;
    this.prefix = prefix;
    in.reset(text);
  }

  /** Reads the fields with a tag, among those of a message, in place of any read before. */
  void read(Slice fields, int attributeTag) throws Flaw {
    attributes.clear();
    in.position = fields.offset();
    while (in.seek(attributeTag, fields.end())) {
      effort.step();
      readAttribute(in.readEnd(fields.end()));
    }
  }

  boolean has(Slice key) {
    for (Attribute attribute : attributes) {
      if (attribute.key.equals(key)) {
        return true;
      }
    }
    return false;
  }

  boolean has(Slice key, Slice value) {
    return attributes.stream()
        .anyMatch(each -> each.key.equals(key) && each.label.value().equals(value));
  }

  /** One key of the request whose label a plainer key gets too, or an empty text. */
  String ambiguousKey() {
    return ambiguousKey;
  }

  /** Takes out the attribute with this key, and returns its value or else an empty text. */
  String remove(Slice key) {
    for (int index = 0; index < attributes.size(); index++) {
      if (attributes.get(index).key.equals(key)) {
        return string(attributes.remove(index).label.value());
      }
    }
    return "";
  }

  /** Attributes that become one label have their distinct values joined, in the keys' order. */
  LabelSet labels() {
    attributes.sort(ORDER);
    List<Label> labels = new ArrayList<>(attributes.size());
    for (int from = 0, to; from < attributes.size(); from = to) {
      Label first = attributes.get(from).label;
      to = from + 1;
      while (to < attributes.size()
          && Arrays.equals(attributes.get(to).label.name(), first.name())) {
        to++;
      }
      labels.add(to == from + 1 ? first : new Label(first.name(), join(from, to)));
    }
    return new LabelSet(labels);
  }

  /** A number as it appears in the labels {@code le} and {@code quantile}. */
  static String text(double number) {
    if (!Double.isFinite(number)) {
      return Double.isNaN(number) ? "NaN" : number > 0 ? "+Inf" : "-Inf";
    }
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }

  /** The text of a field, which must be UTF-8. */
  static String checkedString(Slice utf8) throws Flaw {
    return string(checked(utf8));
  }

  static String string(Slice utf8) {
    return new String(utf8.array(), utf8.offset(), utf8.length(), UTF_8);
  }

  private static Slice checked(Slice utf8) throws Flaw {
    if (!Words.isUtf8(utf8.array(), utf8.offset(), utf8.end())) {
      throw new Flaw(Output.NOT_UTF8);
    }
    return utf8;
  }

  private Slice join(int from, int to) {
    Set<String> values = new LinkedHashSet<>();
    attributes.subList(from, to).forEach(each -> values.add(string(each.label.value())));
    return Slice.of(String.join(";", values).getBytes(UTF_8));
  }

  private void readAttribute(int end) throws Flaw {
    Slice key = Slice.EMPTY;
    Slice coded = Slice.EMPTY;
    while (in.hasField(end)) {
      int tag = in.readTag();
      switch (tag) {
        case KEY -> key = in.readSlice(end);
        case VALUE -> coded = in.readSlice(end);
        default -> in.skip(tag, end);
      }
    }
    in.position = coded.offset();
    Slice value = commandLines.hides(key) ? commandLines.digestOf(coded) : readValue(coded.end());
    in.position = end;
    if (attributes.size() == Limits.LABELS) {
      throw new Flaw(Output.TOO_MANY_LABELS);
    } else if (value.length() > Rows.MAX_KEY_BYTES) {
      throw new Flaw(Output.KEY_TOO_LARGE);
    } else if (value.length() > 0) {
      attributes.add(new Attribute(key, new Label(labelName(key), value)));
    }
  }

  /** Nearly every value is a string, which is used where it lies. The library decodes the rest. */
  private Slice readValue(int end) throws Flaw {
    int start = in.position;
    if (end - start > VALUE_BYTES_MAX) {
      throw new Flaw(Output.KEY_TOO_LARGE);
    } else if (start < end && in.readTag() == STRING) {
      Slice string = in.readSlice(end);
      if (in.position == end) {
        return checked(string);
      }
    }
    in.position = end;
    try {
      spelled.setLength(0);
      spell(AnyValue.parser().parseFrom(text, start, end - start));
      effort.spell(spelled.length());
      return Slice.of(spelled.toString().getBytes(UTF_8));
    } catch (InvalidProtocolBufferException broken) {
      throw new Flaw("an attribute's value cannot be decoded: " + broken.getMessage());
    }
  }

  private byte[] labelName(Slice key) throws Flaw {
    byte[] name = names.get(key);
    if (name == null) {
      if (key.length() > Limits.NAME_BYTES) {
        throw new Flaw(Output.NAME_TOO_LONG);
      }
      String label = naming.label(prefix + checkedString(key));
      if (label.isEmpty() || label.equals("__name__")) {
        throw new Flaw("a label cannot have the name '" + label + "'");
      }
      if (naming == OtlpNaming.PROMETHEUS && !OtlpNames.isPlainKey(string(key))) {
        ambiguousKey = string(key);
      }
      if (names.size() == NAMES_KEPT) {
        names.clear();
      }
      name = label.getBytes(UTF_8);
      names.put(key, name);
    }
    return name;
  }

  private void spell(AnyValue value) throws Flaw {
    switch (value.getValueCase()) {
      case STRING_VALUE -> spelled.append(value.getStringValue());
      case BOOL_VALUE -> spelled.append(value.getBoolValue());
      case INT_VALUE -> spelled.append(value.getIntValue());
      case DOUBLE_VALUE -> spelled.append(text(value.getDoubleValue()));
      case BYTES_VALUE -> spelled.append(base64(value));
      case ARRAY_VALUE -> {
        String comma = "";
        spelled.append('[');
        for (AnyValue element : value.getArrayValue().getValuesList()) {
          spelled.append(comma);
          spellAsJson(element);
          comma = ",";
        }
        spelled.append(']');
      }
      case KVLIST_VALUE -> {
        List<KeyValue> entries = new ArrayList<>(value.getKvlistValue().getValuesList());
        entries.sort(Comparator.comparing(KeyValue::getKey));
        String comma = "";
        spelled.append('{');
        for (KeyValue entry : entries) {
          spelled.append(comma).append(quote(entry.getKey())).append(':');
          spellAsJson(entry.getValue());
          comma = ",";
        }
        spelled.append('}');
      }
      default -> {}
    }
  }

  /** Stops a list as soon as it is too long: a float of 11 bytes can have 326 digits. */
  private void spellAsJson(AnyValue value) throws Flaw {
    int start = spelled.length();
    if (value.hasStringValue() || value.hasBytesValue()) {
      spelled.append(quote(value.hasStringValue() ? value.getStringValue() : base64(value)));
    } else {
      spell(value);
      spelled.append(spelled.length() == start ? "null" : "");
    }
    if (spelled.length() > Rows.MAX_KEY_BYTES) {
      effort.spell(spelled.length());
      throw new Flaw(Output.KEY_TOO_LARGE);
    }
  }

  private static String base64(AnyValue value) {
    return Base64.getEncoder().encodeToString(value.getBytesValue().toByteArray());
  }

  static String quote(String text) {
    StringBuilder json = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(text, json);
    return json.append('"').toString();
  }
}
