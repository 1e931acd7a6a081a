package io.skerry.api.read;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.syntax.Parser;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * {@code /admin/locate}: the region of a series. A label that is left out changes the hash, so
 * unless every partition label is given the answer comes from the stored series that match.
 */
final class LocateEndpoint {
  private static final String SERIES = "series";

  /** How many series are looked through for the one with exactly the given labels. */
  private static final int SERIES_MAX = 10_000;

  private final Partitioner partitioner;
  private final List<String> partitionBy;
  private final Supplier<RegionLayout> layouts;

  LocateEndpoint(ClusterSpec cluster, Supplier<ClusterSettings> settings) {
    layouts = () -> RegionLayout.of(cluster, settings.get());
    partitioner = new Partitioner(cluster);
    partitionBy = cluster.partitionBy();
  }

  void serve(Request request, JsonResponse out) throws IOException {
    List<Matcher> matchers =
        Parser.parseSelector(
            request.parameters().text(SERIES).orElseThrow(() -> Parameters.missing(SERIES)));
    Map<String, String> labels = labelsOf(matchers);
    if (!labels.entrySet().stream()
        .allMatch(label -> Keys.canHold(label.getKey()) && Keys.canHold(label.getValue()))) {
      throw Parameters.invalid(SERIES, "a label is longer than any that can be stored");
    }
    RegionLayout layout = layouts.get();
    partitioner.spreadOver(layout.splits().spread());
    int region = layout.regionOf(partitioner.partitionOf(Keys.encode(labels)));
    String doubt = null;
    if (partitioner.regionMatching(labels).isEmpty()) {
      NavigableMap<Integer, Labels> found = new TreeMap<>();
      try {
        findStored(request, layout, matchers, region, found);
        doubt = found.isEmpty() ? "no such series is stored" : null;
      } catch (QueryException unreadable) {
        // An operator asks most of all while a region is down.
        found.clear();
        doubt = "the stored series could not be read (" + unreadable.getMessage() + ")";
      }
      if (doubt != null && !labels.keySet().containsAll(partitionBy)) {
        throw Parameters.invalid(
            SERIES, doubt + ", so give each of " + partitionBy + ", as \"\" if it is absent");
      } else if (found.size() > 1) {
        throw Parameters.invalid(
            SERIES,
            "it matches series in several regions, such as %s and %s; give every label"
                .formatted(found.firstEntry().getValue(), found.lastEntry().getValue()));
      }
      region = found.isEmpty() ? region : found.firstKey();
    }
    out.raw("{\"region\":").integer(region);
    if (doubt != null) {
      out.raw(",\"warning\":").string(doubt + ", so this holds only if no label is left out");
    }
    out.raw("}\n");
  }

  /** Notes a matching series for each region, or only the one that has exactly the labels. */
  private void findStored(
      Request request,
      RegionLayout layout,
      List<Matcher> matchers,
      int exactRegion,
      Map<Integer, Labels> found)
      throws IOException {
    long given =
        matchers.stream()
            .filter(each -> !each.onMetricName() && !each.matchesEmpty())
            .distinct()
            .count();
    var all = new Selection(matchers, Long.MIN_VALUE, Long.MAX_VALUE, Selection.Need.LABELS);
    request.gather(
        new ReadTask.ListSeries(List.of(ReadTask.Filter.of(all))),
        _ -> {
          found.clear();
          return new int[1];
        },
        (seen, chunk) -> {
          for (Labels series : Chunks.readLabels(chunk)) {
            int region = layout.regionOf(partitioner.partitionOf(Slice.of(series.key())));
            if (region == exactRegion && Keys.decode(Slice.of(series.key())).size() == given) {
              found.clear();
              found.put(region, series);
              return false;
            }
            found.putIfAbsent(region, series);
            seen[0]++;
          }
          return found.size() < 2 || seen[0] < SERIES_MAX;
        });
  }

  private static Map<String, String> labelsOf(List<Matcher> matchers) {
    Map<String, String> labels = new HashMap<>();
    for (Matcher matcher : matchers) {
      if (matcher.type() != Matcher.Type.EQUAL) {
        throw Parameters.invalid(SERIES, "give each label with =, unlike " + matcher);
      } else if (!matcher.onMetricName()) {
        String earlier = labels.put(matcher.name(), matcher.value());
        if (earlier != null && !earlier.equals(matcher.value())) {
          throw Parameters.invalid(SERIES, "it gives the label " + matcher.name() + " twice");
        }
      }
    }
    return labels;
  }
}
