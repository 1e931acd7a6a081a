package io.skerry.api.admin;

import io.skerry.base.NameKeptApart;
import io.skerry.base.Spelling;
import io.skerry.runtime.http.HttpException;
import io.skerry.series.Condition;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The predicate of an InfluxDB delete: comparisons joined by AND.
 *
 * <p>A metric is named {@code measurement_field}, and the name does not show which underscore joins
 * the two. So a predicate that gives only one of them is sure of a name only if that has no other
 * underscore: {@code net_response_time} may be of the measurement {@code net} or of {@code
 * net_response}.
 *
 * @param tags what the comparisons of tags ask of a series' labels
 */
record InfluxPredicate(List<Condition> tags, @Nullable String measurement, @Nullable String field) {
  private static final String QUOTED = "\"(?:[^\"\\\\]++|\\\\.)*+\"|'(?:[^'\\\\]++|\\\\.)*+'";
  private static final String WORD = QUOTED + "|[^\\s=!\"'()<>~/]++";
  private static final Pattern COMPARISON =
      Pattern.compile(
          "\\G\\s*(" + WORD + ")\\s*(!?=)\\s*(" + WORD + ")\\s*+(?:(?i:and)\\s++(?=\\S)|$)");
  private static final int LENGTH_MAX = 8192;

  /**
   * Parses one.
   *
   * @param given the labels that the request's parameters stand for
   */
  static InfluxPredicate parse(String text, Map<String, String> given) {
    if (text.length() > LENGTH_MAX) {
      throw new HttpException(400, "predicate is over " + LENGTH_MAX + " characters");
    }
    List<Condition> tags = new ArrayList<>();
    List<String> measurements = new ArrayList<>();
    List<String> fields = new ArrayList<>();
    int end = 0;
    for (var found = COMPARISON.matcher(text); end < text.length(); end = found.end()) {
      if (!found.find()) {
        throw new HttpException(
            400,
            "predicate takes only name=\"value\" joined by AND, unlike "
                + Labels.quote(text.substring(end)));
      }
      String name = unquote(found.group(1));
      String value = unquote(found.group(3));
      boolean equal = found.group(2).equals("=");
      if (name.isEmpty()) {
        // That is the name of a key's hidden mark.
        throw new HttpException(400, "predicate has a tag with an empty name");
      } else if (!Set.of("_measurement", "_field", "_time", "_value").contains(name)) {
        tags.addAll(onTag(labelOf(name, equal, value, given), equal, value));
      } else if (equal && (name.equals("_measurement") || name.equals("_field"))) {
        (name.equals("_field") ? fields : measurements).add(value);
      } else {
        throw new HttpException(400, "predicate cannot have " + name + found.group(2));
      }
    }
    if (measurements.size() > 1 || fields.size() > 1) {
      throw new HttpException(400, "predicate can have one _measurement and one _field");
    }
    return new InfluxPredicate(
        tags,
        measurements.isEmpty() ? null : measurements.getFirst(),
        fields.isEmpty() ? null : fields.getFirst());
  }

  /** What the series meet that are surely meant, unless no series can be. */
  Optional<List<Condition>> certain() {
    if (measurement == null && field == null) {
      return Optional.of(tags);
    } else if (measurement != null && field != null) {
      return Optional.of(withName(Matcher.Type.EQUAL, measurement + "_" + field));
    }
    return halfHasUnderscore()
        ? Optional.empty()
        : Optional.of(withName(Matcher.Type.REGEX, names("[^_]+")));
  }

  /** What the series meet whose names can be read as meant and also otherwise, if any can be. */
  Optional<List<Condition>> ambiguous() {
    return (measurement == null) == (field == null)
        ? Optional.empty()
        : Optional.of(withName(Matcher.Type.REGEX, names(halfHasUnderscore() ? ".+" : ".*_.*")));
  }

  /**
   * What the series meet that were kept apart from a name that may be meant. If there are any, that
   * name has both spellings, and a series under it may be of either.
   */
  Optional<List<Condition>> keptApart() {
    return measurement == null && field == null
        ? Optional.empty()
        : Optional.of(withName(Matcher.Type.REGEX, names(".+") + NameKeptApart.SEPARATOR + ".+"));
  }

  /** Whether it gives a whole name, which another measurement and field can give too. */
  boolean hasOtherSpellings() {
    return measurement != null && field != null && halfHasUnderscore();
  }

  /** See {@link io.skerry.series.retention.Deletion#spelling}. */
  int spelling() {
    return measurement != null && hasOtherSpellings() ? Spelling.of(measurement) : 0;
  }

  private boolean halfHasUnderscore() {
    return (measurement != null && measurement.contains("_"))
        || (field != null && field.contains("_"));
  }

  private String names(String missingHalf) {
    return (measurement == null ? missingHalf : literal(measurement))
        + "_"
        + (field == null ? missingHalf : literal(field));
  }

  private List<Condition> withName(Matcher.Type type, String name) {
    List<Condition> all = new ArrayList<>(tags);
    all.add(new Condition(type, Labels.METRIC_NAME, name));
    return all;
  }

  /** To PromQL a missing label is an empty one, but to InfluxDB it passes no comparison. */
  private static List<Condition> onTag(String label, boolean equal, String value) {
    var asked = new Condition(equal ? Matcher.Type.EQUAL : Matcher.Type.NOT_EQUAL, label, value);
    return asked.compile().matchesEmpty()
        ? List.of(asked, new Condition(Matcher.Type.NOT_EQUAL, label, ""))
        : List.of(asked);
  }

  /**
   * A write keeps a tag as {@code exported_NAME} if a parameter gives that label another value. If
   * the values are the same, nothing shows that the tag was there.
   */
  private static String labelOf(
      String tag, boolean equal, String value, Map<String, String> given) {
    String taken = given.get(tag);
    if (taken == null) {
      return tag;
    } else if (taken.equals(value) == equal) {
      throw new HttpException(
          400,
          "predicate would match a tag %1$s=%2$s, and series that have one cannot be told from the"
                  .formatted(tag, Labels.quote(taken))
              + " rest, since the parameters give them all that label");
    }
    return "exported_" + tag;
  }

  private static String unquote(String word) {
    return word.startsWith("\"") || word.startsWith("'")
        ? word.substring(1, word.length() - 1).replaceAll("\\\\([\\\\\"'])", "$1")
        : word;
  }

  private static String literal(String text) {
    return text.replaceAll("[\\\\.+*?()|\\[\\]{}^$]", "\\\\$0");
  }
}
