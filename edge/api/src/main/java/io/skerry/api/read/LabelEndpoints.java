package io.skerry.api.read;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Notes;
import io.skerry.promql.model.QueryBudget;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.MetricNames;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Labels;
import io.skerry.series.Selection;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** {@code series}, {@code labels} and {@code label/NAME/values}. */
final class LabelEndpoints {
  private static final Pattern ESCAPE = Pattern.compile("_(0{0,5}[0-9a-fA-F]{1,5}|)_");

  private static final int TREE_NODE_BYTES = 40;

  /** It keeps a set, since a series that is stored twice is listed by two regions. */
  private record Listing(NavigableSet<Labels> found, MetricNames names, QueryBudget memory) {
    boolean add(Slice chunk, int limit) {
      for (Labels series : Chunks.readLabels(chunk)) {
        if (found.size() <= limit
            && found.add(Labels.wrap(names.share(series.metric()), series.key()))) {
          memory.reserve(TREE_NODE_BYTES + series.heapBytes());
        }
      }
      return found.size() <= limit;
    }
  }

  private LabelEndpoints() {}

  static void series(Request request, JsonResponse out) throws IOException {
    List<ReadTask.Filter> filters = filters(request.parameters(), false);
    int limit = request.parameters().limit();
    NavigableSet<Labels> found =
        request
            .gather(
                new ReadTask.ListSeries(request.throughBuckets(filters)),
                memory -> new Listing(new TreeSet<>(), new MetricNames(memory), memory),
                (listing, chunk) -> listing.add(chunk, limit))
            .found();
    boolean truncated = found.size() > limit;
    out.beginData().raw('[');
    for (int i = 0; i < limit && !found.isEmpty(); i++) {
      out.comma(i).labels(found.removeFirst());
      out.sendIfFull();
    }
    out.raw(']');
    out.endData(new Notes(), truncated);
  }

  static void names(Request request, JsonResponse out) throws IOException {
    list(request, Optional.empty(), out);
  }

  static void values(Request request, JsonResponse out) throws IOException {
    list(request, Optional.of(unescape(request.parameters().pathVariable("name"))), out);
  }

  private static void list(Request request, Optional<String> label, JsonResponse out)
      throws IOException {
    int limit = request.parameters().limit();
    SortedSet<String> texts = find(request, label);
    out.beginData().raw('[');
    Iterator<String> next = texts.iterator();
    for (int i = 0; i < limit && next.hasNext(); i++) {
      out.comma(i).string(next.next());
      out.sendIfFull();
    }
    out.raw(']');
    out.endData(new Notes(), texts.size() > limit);
  }

  /** The values of a label, or else the labels' names. */
  private static SortedSet<String> find(Request request, Optional<String> label)
      throws IOException {
    int limit = request.parameters().limit();
    // One more than the limit shows whether the answer is cut short.
    int needed = limit == Integer.MAX_VALUE ? 0 : limit + 1;
    return valuesIn(filters(request.parameters(), true), label, needed, request);
  }

  /** The lowest so many of a label's values or of the labels' names, or with 0 all. Blocks. */
  static SortedSet<String> valuesIn(
      List<ReadTask.Filter> filters, Optional<String> label, int limit, Request request)
      throws IOException {
    List<ReadTask.Filter> listed =
        filters.stream()
            .map(
                each ->
                    new ReadTask.Filter(
                        each.conditions(), each.minNanos(), each.maxNanos(), Selection.Need.LABELS))
            .toList();
    var task = new ReadTask.ListLabels(request.throughBuckets(listed), label, limit);
    return Chunks.readTexts(request.fetch(task), request.budget());
  }

  private static List<ReadTask.Filter> filters(Parameters parameters, boolean optional) {
    long start = parameters.startMillis().map(Grid::firstNano).orElse(Long.MIN_VALUE);
    long end = parameters.millis("end").map(Grid::lastNano).orElse(Long.MAX_VALUE);
    return parameters.filters(start, end, Selection.Need.LABELS, optional);
  }

  /** Undoes Prometheus' escaping of names in paths: {@code U__a_2e_b} is {@code a.b}. */
  private static String unescape(String name) {
    if (!name.startsWith("U__")) {
      return name;
    }
    return ESCAPE
        .matcher(name.substring(3))
        .replaceAll(
            escape ->
                java.util.regex.Matcher.quoteReplacement(
                    escape.group(1).isEmpty()
                        ? "_"
                        : Character.toString(Integer.parseInt(escape.group(1), 16))));
  }
}
