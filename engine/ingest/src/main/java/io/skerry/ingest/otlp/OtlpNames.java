package io.skerry.ingest.otlp;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Names OpenTelemetry's metrics and attributes as Prometheus does by default, but for letters
 * outside ASCII. Prometheus drops those, so that different names become one.
 */
final class OtlpNames {
  /** What decides a name's last word. */
  enum Kind {
    COUNTER,
    GAUGE,
    /** Amounts since the point before. Under a counter's name, {@code rate} would misread them. */
    DELTA,
    OTHER
  }

  private static final Map<String, String> UNITS =
      Map.ofEntries(
          Map.entry("d", "days"),
          Map.entry("h", "hours"),
          Map.entry("min", "minutes"),
          Map.entry("s", "seconds"),
          Map.entry("ms", "milliseconds"),
          Map.entry("us", "microseconds"),
          Map.entry("ns", "nanoseconds"),
          Map.entry("By", "bytes"),
          Map.entry("KiBy", "kibibytes"),
          Map.entry("MiBy", "mebibytes"),
          Map.entry("GiBy", "gibibytes"),
          Map.entry("TiBy", "tibibytes"),
          Map.entry("KBy", "kilobytes"),
          Map.entry("MBy", "megabytes"),
          Map.entry("GBy", "gigabytes"),
          Map.entry("TBy", "terabytes"),
          Map.entry("m", "meters"),
          Map.entry("V", "volts"),
          Map.entry("A", "amperes"),
          Map.entry("J", "joules"),
          Map.entry("W", "watts"),
          Map.entry("g", "grams"),
          Map.entry("Cel", "celsius"),
          Map.entry("Hz", "hertz"),
          Map.entry("1", ""),
          Map.entry("%", "percent"));

  private static final Map<String, String> PER_UNITS =
      Map.of(
          "s", "second", "m", "minute", "h", "hour", "d", "day", "w", "week", "mo", "month", "y",
          "year");

  /** The words that a translation or a distribution adds to a name, or takes out of it. */
  private static final Set<String> ADDED_WORDS =
      Stream.of(
              UNITS.values(),
              List.of("per", "total", "ratio", "delta", "count", "sum", "bucket", "info"))
          .flatMap(Collection::stream)
          .collect(Collectors.toUnmodifiableSet());

  private OtlpNames() {}

  /** No two names that are plain become one. */
  static boolean isPlainMetric(String name, String unit) {
    List<String> words = words(name);
    String main = unitWord(unit.split("/", 2)[0], UNITS);
    return String.join(".", words).equals(name)
        && words.stream().noneMatch(ADDED_WORDS::contains)
        && ADDED_WORDS.contains(main);
  }

  /** The same for attributes' keys. */
  static boolean isPlainKey(String key) {
    return label(key).replace('_', '.').equals(key);
  }

  /** The counter {@code http.sent} in {@code By} is {@code http_sent_bytes_total}. */
  static String metric(String name, String unit, Kind kind) {
    List<String> words = words(name);
    if (words.isEmpty()) {
      return "";
    }
    String[] parts = unit.split("/", 2);
    String main = unitWord(parts[0], UNITS);
    String per = parts.length == 2 ? unitWord(parts[1], PER_UNITS) : "";
    if (!main.isEmpty() && !words.contains(main)) {
      words.add(main);
    }
    if (!per.isEmpty()) {
      words.add("per_" + per);
    }
    String last =
        kind == Kind.COUNTER ? "total" : kind == Kind.GAUGE && unit.equals("1") ? "ratio" : "";
    if (!last.isEmpty()) {
      words.removeIf(last::equals);
      words.add(last);
    }
    if (kind == Kind.DELTA) {
      words.add("delta");
    }
    String joined = String.join("_", words);
    return Character.isDigit(joined.charAt(0)) ? "_" + joined : joined;
  }

  static String label(String attribute) {
    StringBuilder replaced = new StringBuilder();
    attribute
        .codePoints()
        .forEach(next -> replaced.appendCodePoint(isAlphanumeric(next) ? next : '_'));
    String name = replaced.toString();
    if (!name.isEmpty() && Character.isDigit(name.charAt(0))) {
      return "key_" + name;
    }
    return name.startsWith("_") && !name.startsWith("__") ? "key" + name : name;
  }

  /** A unit in braces, such as {@code {request}}, is only a note. */
  private static String unitWord(String unit, Map<String, String> known) {
    String code = unit.strip();
    return code.contains("{") || code.contains("}")
        ? ""
        : String.join("_", words(known.getOrDefault(code, code)));
  }

  private static List<String> words(String text) {
    List<String> words = new ArrayList<>();
    for (int start = 0, end = 0, width; end <= text.length(); end += width) {
      int next = end == text.length() ? ' ' : text.codePointAt(end);
      width = Character.charCount(next);
      if (!isAlphanumeric(next) && next != ':') {
        if (end > start) {
          words.add(text.substring(start, end));
        }
        start = end + width;
      }
    }
    return words;
  }

  /** Marks are the accents and vowels of many scripts, and the ₂ of CO₂ is an "other number". */
  private static boolean isAlphanumeric(int character) {
    if (character < 0x80) {
      return Character.isLetterOrDigit(character);
    }
    return switch (Character.getType(character)) {
      case Character.NON_SPACING_MARK,
          Character.COMBINING_SPACING_MARK,
          Character.LETTER_NUMBER,
          Character.OTHER_NUMBER ->
          true;
      default -> Character.isLetterOrDigit(character);
    };
  }
}
