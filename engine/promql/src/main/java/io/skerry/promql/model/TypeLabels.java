package io.skerry.promql.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.series.LabelKeys;
import io.skerry.series.Labels;
import io.skerry.series.SeriesKey;
import java.util.List;
import java.util.stream.Stream;

/**
 * The labels {@code __type__} and {@code __unit__}, which Prometheus can add to what it sends. They
 * describe a metric, so a join ignores them as it does the name. Otherwise {@code rate(sent[5m]) /
 * speed}, a counter over a gauge, would be empty. And whatever drops the name drops them too.
 *
 * <p>The quickest join finds a series' partner by its stored key, which has them. Few series do, so
 * that join is tried, {@linkplain #refuseIn stops} at the first, and the query is planned again.
 */
public final class TypeLabels {
  public static final List<String> NAMES = List.of("__type__", "__unit__");

  private static final List<byte[]> CODED =
      NAMES.stream().map(name -> name.getBytes(UTF_8)).toList();

  private static final String MET = "a join by stored keys has met __type__ or __unit__";

  private TypeLabels() {}

  /** The same matching, which ignores these labels unless it lists them after {@code on}. */
  public static Matching ignoredIn(Matching matching) {
    if (!matching.grouping().without()) {
      return matching;
    }
    List<String> ignored =
        Stream.concat(matching.grouping().names().stream(), NAMES.stream()).distinct().toList();
    return new Matching(new Grouping(true, ignored), matching.cardinality(), matching.included());
  }

  public static void refuseIn(SeriesKey key) {
    if (areIn(key.bytes(), key.offset(), key.offset() + key.length())) {
      throw QueryException.execution(MET);
    }
  }

  public static boolean areIn(Labels labels) {
    return areIn(labels.key(), 0, labels.key().length);
  }

  public static Labels without(Labels labels) {
    return areIn(labels) ? labels.retain(name -> !NAMES.contains(name)) : labels;
  }

  /** What is left of a series' labels once its name is dropped. */
  public static Labels unnamed(Labels labels) {
    return without(labels).without(Labels.METRIC_NAME);
  }

  private static boolean areIn(byte[] bytes, int from, int to) {
    // Names are in order, and an underscore comes before the small letters. A mark has no name.
    for (int at = from; at < to; at = LabelKeys.labelEnd(bytes, at)) {
      long name = LabelKeys.spanAt(bytes, at);
      if (LabelKeys.start(name) == LabelKeys.end(name)
          || Byte.toUnsignedInt(bytes[LabelKeys.start(name)]) > '_') {
        return false;
      } else if (CODED.stream().anyMatch(each -> LabelKeys.spanEquals(bytes, name, each))) {
        return true;
      }
    }
    return false;
  }

  /** Whether a failure is that of {@link #refuseIn}, on whichever node. */
  public static boolean stopped(QueryException failure) {
    return failure.getMessage().contains(MET);
  }
}
