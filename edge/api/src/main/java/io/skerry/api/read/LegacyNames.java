package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.series.LabelKeys;
import io.skerry.series.Labels;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names for Prometheus 2, which takes a remote read for empty if one name is outside its alphabet.
 * Such a name is escaped as Prometheus 3 would for an older reader: {@code feeder-id} becomes
 * {@code U__feeder_2d_id}.
 */
enum LegacyNames {
  METRIC("[a-zA-Z_:][a-zA-Z0-9_:]*"),
  LABEL("[a-zA-Z_][a-zA-Z0-9_]*");

  private static final String PREFIX = "U__";
  private static final Pattern ESCAPE = Pattern.compile("__|_((?:10|[0-9a-f])?[0-9a-f]{1,4})_");

  private final Pattern valid;

  LegacyNames(String valid) {
    this.valid = Pattern.compile(valid);
  }

  static Labels escape(Labels labels) {
    Labels escaped = labels.with(Labels.METRIC_NAME, METRIC.escape(labels.metric()));
    Map<String, String> renamed = new HashMap<>();
    byte[] key = labels.key();
    for (int place = 0; place < key.length; place = LabelKeys.labelEnd(key, place)) {
      long span = LabelKeys.spanAt(key, place);
      String name =
          new String(
              key, LabelKeys.start(span), LabelKeys.end(span) - LabelKeys.start(span), UTF_8);
      if (!LABEL.keeps(name)) {
        renamed.put(LABEL.escape(name), labels.get(name));
        escaped = escaped.without(name);
      }
    }
    for (var label : renamed.entrySet()) {
      escaped = escaped.with(label.getKey(), label.getValue());
    }
    return escaped;
  }

  /** Accepts the names that need no escapes. */
  io.skerry.series.Matcher keeping(String label) {
    return new io.skerry.series.Matcher(
        io.skerry.series.Matcher.Type.REGEX, label, valid.pattern());
  }

  private boolean keeps(String name) {
    return valid.matcher(name).matches();
  }

  /** An escaped name stays as it is, since Prometheus may hold the same series itself. */
  String escape(String name) {
    if (keeps(name)) {
      return name;
    }
    StringBuilder escaped = new StringBuilder(PREFIX);
    for (int character : name.codePoints().toArray()) {
      String text = Character.toString(character);
      if (character == '_') {
        escaped.append("__");
      } else if (valid.matcher(escaped.length() == PREFIX.length() ? text : "_" + text).matches()) {
        escaped.append(text);
      } else {
        escaped.append('_').append(Integer.toHexString(character)).append('_');
      }
    }
    return escaped.toString();
  }

  /** Leaves a name alone unless {@link #escape} can have given it. */
  String unescape(String name) {
    if (!name.startsWith(PREFIX) || name.equals(PREFIX)) {
      return name;
    }
    String plain =
        ESCAPE
            .matcher(name.substring(PREFIX.length()))
            .replaceAll(
                found ->
                    found.group(1) == null
                        ? "_"
                        : Matcher.quoteReplacement(
                            Character.toString(Integer.parseInt(found.group(1), 16))));
    return escape(plain).equals(name) ? plain : name;
  }
}
