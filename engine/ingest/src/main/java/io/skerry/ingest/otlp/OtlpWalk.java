package io.skerry.ingest.otlp;

import static io.skerry.ingest.body.Protobuf.SIZED;
import static io.skerry.ingest.body.Protobuf.VARINT;
import static io.skerry.ingest.otlp.OtlpAttributes.checkedString;

import io.opentelemetry.proto.collector.metrics.v1.ExportMetricsServiceRequest;
import io.opentelemetry.proto.common.v1.InstrumentationScope;
import io.opentelemetry.proto.metrics.v1.AggregationTemporality;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.metrics.v1.ResourceMetrics;
import io.opentelemetry.proto.metrics.v1.ScopeMetrics;
import io.opentelemetry.proto.metrics.v1.Sum;
import io.opentelemetry.proto.resource.v1.Resource;
import io.skerry.base.bytes.Slice;
import io.skerry.base.format.Feature;
import io.skerry.ingest.body.Input;
import io.skerry.ingest.body.Protobuf;
import io.skerry.ingest.otlp.OtlpNames.Kind;
import io.skerry.ingest.otlp.OtlpSeries.Names;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.output.PointWriter;
import io.skerry.ingest.output.PointWriter.Flaw;
import io.skerry.ingest.request.Limits;
import io.skerry.rows.Rows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Walks one OTLP request in protobuf, down to each data point. Fields may come in any order, so a
 * message is searched for what describes it before its list is read.
 */
final class OtlpWalk {
  private record SentMetric(Slice name, Slice unit, Kind kind, int type) {}

  private record NamedMetric(Names names, OtlpNamesakes.Claim claim) {}

  private static final int RESOURCES =
      ExportMetricsServiceRequest.RESOURCE_METRICS_FIELD_NUMBER << 3 | SIZED;
  private static final int RESOURCE = ResourceMetrics.RESOURCE_FIELD_NUMBER << 3 | SIZED;
  private static final int RESOURCE_ATTRIBUTES = Resource.ATTRIBUTES_FIELD_NUMBER << 3 | SIZED;
  private static final int SCOPES = ResourceMetrics.SCOPE_METRICS_FIELD_NUMBER << 3 | SIZED;

  private static final int SCOPE = ScopeMetrics.SCOPE_FIELD_NUMBER << 3 | SIZED;
  private static final int SCHEMA_URL = ScopeMetrics.SCHEMA_URL_FIELD_NUMBER << 3 | SIZED;
  private static final int METRICS = ScopeMetrics.METRICS_FIELD_NUMBER << 3 | SIZED;
  private static final int SCOPE_NAME = InstrumentationScope.NAME_FIELD_NUMBER << 3 | SIZED;
  private static final int SCOPE_VERSION = InstrumentationScope.VERSION_FIELD_NUMBER << 3 | SIZED;
  private static final int SCOPE_ATTRIBUTES =
      InstrumentationScope.ATTRIBUTES_FIELD_NUMBER << 3 | SIZED;

  private static final int NAME = Metric.NAME_FIELD_NUMBER << 3 | SIZED;
  private static final int UNIT = Metric.UNIT_FIELD_NUMBER << 3 | SIZED;
  private static final int GAUGE = Metric.GAUGE_FIELD_NUMBER << 3 | SIZED;
  private static final int SUM = Metric.SUM_FIELD_NUMBER << 3 | SIZED;
  private static final int HISTOGRAM = Metric.HISTOGRAM_FIELD_NUMBER << 3 | SIZED;
  private static final int EXPONENTIAL = Metric.EXPONENTIAL_HISTOGRAM_FIELD_NUMBER << 3 | SIZED;
  private static final int SUMMARY = Metric.SUMMARY_FIELD_NUMBER << 3 | SIZED;

  /** Every type of data that has one of these has it in the same field. */
  private static final int POINTS = Sum.DATA_POINTS_FIELD_NUMBER << 3 | SIZED;

  private static final int TEMPORALITY = Sum.AGGREGATION_TEMPORALITY_FIELD_NUMBER << 3 | VARINT;
  private static final int MONOTONIC = Sum.IS_MONOTONIC_FIELD_NUMBER << 3 | VARINT;

  private static final String ANONYMOUS_DELTAS =
      "the deltas of two processes would replace each other, as nothing tells them apart; give each"
          + " process its own service.instance.id, as in OTEL_RESOURCE_ATTRIBUTES";

  private static final String UNCHOSEN_NAMING =
      "this cluster translates names as Prometheus does, so '%s' would share its series with"
          + " another spelling. Its operator ends this warning by choosing a naming with 'skerry"
          + " otlp --names'";

  private static final int NAMES_KEPT = 10_000;
  private static final int NAME_SHOWN_BYTES = 100;

  private final Input input;
  private final PointWriter points;
  private final OtlpSettings settings;
  private final OtlpNaming naming;
  private final Protobuf in = new Protobuf();
  private final OtlpAttributes attributes;
  private final OtlpAttributes scopeAttributes;
  private final OtlpPoint point;
  private final OtlpRows rows;
  private final OtlpSeries series;
  private final Map<SentMetric, NamedMetric> names = new HashMap<>();
  private final OtlpNamesakes namesakes = new OtlpNamesakes();

  private OtlpResource resource = OtlpResource.NONE;
  private long resourceHash;
  private String warning = "";

  /** A metric whose translated name a plainer one gets too. */
  private String ambiguousMetric = "";

  /** Why no point of the current resource and scope can be stored, if that is so. */
  private @Nullable String refusal;

  OtlpWalk(Input input, PointWriter points, OtlpRows rows, OtlpSettings settings) {
    this.settings = settings;
    naming = settings.naming();
    this.input = input;
    this.points = points;
    in.reset(input.array());
    attributes = new OtlpAttributes(input.array(), "", settings, points.effort());
    scopeAttributes = new OtlpAttributes(input.array(), "otel_scope_", settings, points.effort());
    point = new OtlpPoint(input.array());
    this.rows = rows;
    rows.beginRequest(points.replicaLabel());
    series =
        new OtlpSeries(
            points,
            rows,
            attributes,
            LabelSet.of(input.requestLabels()),
            settings.lookback().toNanos());
  }

  /** Returns a warning for the sender, or an empty text. */
  String parse() {
    while (in.seek(RESOURCES, input.end())) {
      readResource(in.readEnd(input.end()));
    }
    rows.finish(points);
    return warning.isEmpty() && !settings.isChosen() ? ambiguity() : warning;
  }

  /** No gateway knows what other requests had, so it tells of what could meet another name. */
  private String ambiguity() {
    return Stream.of(ambiguousMetric, attributes.ambiguousKey(), scopeAttributes.ambiguousKey())
        .filter(name -> !name.isEmpty())
        .findFirst()
        .map(UNCHOSEN_NAMING::formatted)
        .orElse("");
  }

  private void readResource(int end) {
    points.effort().step();
    String resourceRefusal = null;
    try {
      attributes.read(in.find(RESOURCE, in.position, end), RESOURCE_ATTRIBUTES);
      resource = OtlpResource.of(attributes, naming, points::isRouting);
      resourceHash = 31 * resource.service().hash() + resource.onSeries().hash();
      series.beginResource(resource);
    } catch (Flaw flaw) {
      resourceRefusal = "its resource is refused: " + flaw.getMessage();
    }
    while (in.seek(SCOPES, end)) {
      refusal = resourceRefusal;
      readScope(in.readEnd(end));
    }
    series.endResource();
  }

  private void readScope(int end) {
    points.effort().step();
    try {
      if (refusal == null && has(METRICS, end)) {
        beginScope(in.find(SCOPE, in.position, end), in.find(SCHEMA_URL, in.position, end));
      }
    } catch (Flaw flaw) {
      refusal = "its scope is refused: " + flaw.getMessage();
    }
    while (in.seek(METRICS, end)) {
      readMetric(in.readEnd(end));
    }
  }

  private void beginScope(Slice scope, Slice schemaUrl) throws Flaw {
    if (schemaUrl.length() > Rows.MAX_KEY_BYTES) {
      throw new Flaw(Output.KEY_TOO_LARGE);
    }
    Slice name = in.find(SCOPE_NAME, scope.offset(), scope.end());
    Slice version = in.find(SCOPE_VERSION, scope.offset(), scope.end());
    scopeAttributes.read(scope, SCOPE_ATTRIBUTES);
    LabelSet labels =
        LabelSet.of("otel_scope_name", checkedString(name))
            .over(LabelSet.of("otel_scope_version", checkedString(version)))
            .over(LabelSet.of("otel_scope_schema_url", checkedString(schemaUrl)))
            .over(scopeAttributes.labels());
    series.beginScope(labels);
    namesakes.beginScope(31 * resourceHash + labels.hash());
  }

  private void readMetric(int end) {
    Slice name = in.find(NAME, in.position, end);
    Slice unit = in.find(UNIT, in.position, end);
    boolean hasData = false;
    while (in.hasField(end)) {
      int tag = in.readTag();
      switch (tag) {
        case GAUGE, SUM, HISTOGRAM, EXPONENTIAL, SUMMARY -> {
          hasData = true;
          readData(tag, name, unit, in.readEnd(end));
        }
        default -> in.skip(tag, end);
      }
    }
    if (!hasData) {
      reject(name, "it has no data of a known type");
    }
  }

  private void readData(int type, Slice name, Slice unit, int end) {
    points.effort().step();
    Names metric;
    try {
      Kind kind = kindOf(type, end);
      rows.beginMetric(kind == Kind.DELTA);
      NamedMetric named = namesOf(new SentMetric(name, unit, kind, type));
      metric = named.names;
      series.beginMetric(
          naming == OtlpNaming.PROMETHEUS ? named.claim : null,
          kind == Kind.DELTA && settings.has(Feature.LAST_DELTAS_KEPT)
              ? resource.repeats()
              : Repeats.NONE);
      if (has(POINTS, end)) {
        checkNamesakes(name, named.claim);
      }
    } catch (Flaw flaw) {
      while (in.seek(POINTS, end)) {
        in.position = in.readEnd(end);
        reject(name, flaw.getMessage());
      }
      return;
    }
    while (in.seek(POINTS, end)) {
      points.effort().step();
      int pointEnd = in.readEnd(end);
      try {
        readPoint(type, metric, in.position, pointEnd);
      } catch (Flaw flaw) {
        reject(name, flaw.getMessage());
      }
      in.position = pointEnd;
    }
  }

  private boolean has(int tag, int end) {
    int start = in.position;
    boolean found = in.seek(tag, end);
    in.position = start;
    return found;
  }

  /** Translated names have always been shared, and labels may keep their series apart. */
  private void checkNamesakes(Slice name, OtlpNamesakes.Claim claim) throws Flaw {
    String taken = namesakes.take(claim);
    if (taken != null && naming == OtlpNaming.EXACT) {
      throw new Flaw(
          "an earlier metric of its scope has this name with another unit or kind; rename one");
    } else if (taken != null && warning.isEmpty()) {
      warning =
          ("metric %s and another of its service and scope both become %s. Where their labels are"
                  + " the same, they share a series, so give one another name")
              .formatted(OtlpAttributes.string(name), taken);
    }
  }

  private void readPoint(int type, Names metric, int start, int end) throws Flaw {
    if (type == HISTOGRAM) {
      point.readHistogram(start, end);
      series.addHistogram(metric, point);
    } else if (type == SUMMARY) {
      point.readSummary(start, end);
      series.addSummary(metric, point);
    } else {
      point.readNumber(start, end);
      series.addNumber(metric, point);
    }
  }

  /** Throws if no point of the data that starts here can be stored. */
  private Kind kindOf(int type, int end) throws Flaw {
    if (refusal != null) {
      throw new Flaw(refusal);
    } else if (type == EXPONENTIAL) {
      throw new Flaw("exponential histograms are not stored; use explicit buckets");
    } else if (type == GAUGE || type == SUMMARY) {
      return type == GAUGE ? Kind.GAUGE : Kind.OTHER;
    }
    long temporality = in.findVarint(TEMPORALITY, end);
    if (temporality == AggregationTemporality.AGGREGATION_TEMPORALITY_DELTA_VALUE) {
      if (!resource.isOneProcess()) {
        throw new Flaw(ANONYMOUS_DELTAS);
      }
      return Kind.DELTA;
    } else if (temporality != AggregationTemporality.AGGREGATION_TEMPORALITY_CUMULATIVE_VALUE) {
      throw new Flaw("its temporality is neither cumulative nor delta");
    }
    return type == SUM && in.findVarint(MONOTONIC, end) != 0 ? Kind.COUNTER : Kind.OTHER;
  }

  private NamedMetric namesOf(SentMetric sent) throws Flaw {
    int length = sent.name.length() + sent.unit.length();
    if (length > 2 * Limits.NAME_BYTES) {
      throw new Flaw(Output.NAME_TOO_LONG);
    }
    points.effort().spell(length);
    NamedMetric known = names.get(sent);
    if (known == null) {
      var made =
          new Names(naming.metric(checkedString(sent.name), checkedString(sent.unit), sent.kind));
      if (made.plain().isEmpty()) {
        throw new Flaw("the series has no metric name");
      } else if (PointWriter.utf8(made.bucket()).length > Limits.NAME_BYTES) {
        throw new Flaw(Output.NAME_TOO_LONG);
      }
      if (names.size() == NAMES_KEPT) {
        names.clear();
      }
      String name = OtlpAttributes.string(sent.name);
      if (naming == OtlpNaming.PROMETHEUS
          && !OtlpNames.isPlainMetric(name, OtlpAttributes.string(sent.unit))) {
        ambiguousMetric = name;
      }
      known = new NamedMetric(made, claimOf(sent, made));
      names.put(sent, known);
    }
    return known;
  }

  private OtlpNamesakes.Claim claimOf(SentMetric sent, Names metric) {
    return new OtlpNamesakes.Claim(
        naming == OtlpNaming.EXACT
            ? Objects.hash(sent.unit, sent.kind.ordinal(), sent.type)
            : sent.name.hashCode(),
        switch (sent.type) {
          case HISTOGRAM -> List.of(metric.count(), metric.sum(), metric.bucket());
          case SUMMARY -> List.of(metric.count(), metric.sum(), metric.plain());
          default -> List.of(metric.plain());
        });
  }

  private void reject(Slice metric, @Nullable String cause) {
    Slice shown = metric.slice(0, Math.min(metric.length(), NAME_SHOWN_BYTES));
    points.reject("metric " + OtlpAttributes.string(shown), cause);
  }
}
