package io.skerry.api.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.snappy.SnappyDecompressor;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.function.RangeFunction;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * Prometheus' {@code ReadRequest}. Its hints only tell whether it takes a range for a counter's.
 *
 * @param chunked whether the client prefers frames of chunks to one message of samples
 */
record RemoteReadRequest(List<Query> queries, boolean chunked) {
  /** As sent, and decompressed. */
  static final int BYTES_MAX = 128 << 10;

  private static final int QUERIES_MAX = 1000;
  private static final int ESCAPED_MAX = 6;

  /** Of all selectors, which escaped names multiply. */
  private static final int TEXT_LENGTH_MAX = 1 << 20;

  private static final List<String> OPERATORS = List.of("=", "!=", "=~", "!~");
  private static final long SAMPLES = 0;
  private static final long STREAMED_XOR_CHUNKS = 1;

  /**
   * Both bounds are inclusive.
   *
   * @param matchers each in PromQL, so that they meet the limits of any other selector. One may
   *     have several cases, of which no series matches two
   * @param onEscapedMetric the regular expressions that are to be tried on a metric's escaped name,
   *     in PromQL too
   */
  record Query(
      long startMillis,
      long endMillis,
      List<List<String>> matchers,
      List<String> onEscapedMetric,
      boolean ofCounters,
      boolean mayCountSamples) {
    /** One for each choice of its matchers' cases. */
    List<String> selectors() {
      List<String> selectors = new ArrayList<>();
      for (int number = 0; number < selectorCount(); number++) {
        var text = new StringJoiner(",", "{", "}");
        int choices = number;
        for (List<String> cases : matchers) {
          text.add(cases.get(choices % cases.size()));
          choices /= cases.size();
        }
        selectors.add(text.toString());
      }
      return selectors;
    }

    /** The most that its selectors and expressions can take. */
    long textLength() {
      return selectorCount()
          * Stream.concat(matchers.stream().flatMap(List::stream), onEscapedMetric.stream())
              .mapToLong(text -> text.length() + 1)
              .sum();
    }

    private int selectorCount() {
      return endMillis < startMillis ? 0 : 1 << withCases(matchers);
    }
  }

  /** If {@code legacy}, its names may be {@linkplain LegacyNames escaped}. */
  static RemoteReadRequest decode(byte[] snappy, boolean legacy) {
    try {
      UnknownFieldSet request = UnknownFieldSet.parseFrom(decompress(snappy));
      List<Query> queries = new ArrayList<>();
      for (ByteString query : request.getField(1).getLengthDelimitedList()) {
        if (queries.size() == QUERIES_MAX) {
          throw QueryException.badRequest("a remote read may have " + QUERIES_MAX + " queries");
        }
        queries.add(query(UnknownFieldSet.parseFrom(query), legacy));
      }
      if (queries.stream().mapToLong(Query::textLength).sum() > TEXT_LENGTH_MAX) {
        throw QueryException.badRequest(
            "a remote read's matchers may take 1 MiB as text, and each escaped name doubles them");
      }
      return new RemoteReadRequest(queries, prefersChunks(request.getField(2)));
    } catch (IOException
        | MalformedException
        | MalformedInputException
        | IllegalArgumentException broken) {
      throw QueryException.badRequest("the body is not a ReadRequest in Snappy's block format");
    }
  }

  private static ByteString decompress(byte[] snappy) {
    long length = new ByteReader(Slice.of(snappy)).readVarLong();
    if (length < 0 || length > BYTES_MAX) {
      throw QueryException.badRequest(
          "a remote read may have " + BYTES_MAX + " bytes when decompressed");
    }
    byte[] plain = new byte[(int) length];
    int size =
        SnappyDecompressor.create().decompress(snappy, 0, snappy.length, plain, 0, plain.length);
    return ByteString.copyFrom(plain, 0, size);
  }

  private static Query query(UnknownFieldSet query, boolean legacy) throws IOException {
    List<List<String>> matchers = new ArrayList<>();
    List<String> onEscapedMetric = new ArrayList<>();
    for (ByteString bytes : query.getField(3).getLengthDelimitedList()) {
      UnknownFieldSet matcher = UnknownFieldSet.parseFrom(bytes);
      long type = number(matcher, 1);
      if (type < 0 || type >= OPERATORS.size()) {
        throw QueryException.badRequest("a matcher has the unknown type " + type);
      }
      String name = text(matcher, 2);
      String operator = OPERATORS.get((int) type);
      List<String> cases = casesOf(name, operator, text(matcher, 3), legacy);
      if (legacy && name.equals(Labels.METRIC_NAME) && operator.endsWith("~")) {
        onEscapedMetric.addAll(cases);
      } else {
        matchers.add(cases);
      }
    }
    if (withCases(matchers) > ESCAPED_MAX) {
      throw QueryException.badRequest(
          "a query may have " + ESCAPED_MAX + " matchers with escaped names");
    }
    String function = rangeFunction(query.getField(4).getLengthDelimitedList());
    return new Query(
        millis(query, 1),
        millis(query, 2),
        matchers,
        onEscapedMetric,
        isOfCounters(function),
        !isOfCounters(function) && !function.matches("(min|max|last|present|absent)_over_time"));
  }

  /** How many have two cases. */
  private static long withCases(List<List<String>> matchers) {
    return matchers.stream().filter(cases -> cases.size() > 1).count();
  }

  /** Empty if none is hinted. A selector within a subquery has its name too, but no range. */
  private static String rangeFunction(List<ByteString> encodedHints) throws IOException {
    UnknownFieldSet hints = UnknownFieldSet.parseFrom(ByteString.copyFrom(encodedHints));
    List<ByteString> names = hints.getField(2).getLengthDelimitedList();
    return number(hints, 7) > 0 && !names.isEmpty() ? names.getLast().toStringUtf8() : "";
  }

  private static boolean isOfCounters(String function) {
    return Stream.of(RangeFunction.values())
        .anyMatch(each -> each.use().isOfCounters() && each.name().equalsIgnoreCase(function));
  }

  /** An escaped name may also be stored as it is, as when Prometheus has written a result back. */
  private static List<String> casesOf(String name, String operator, String value, boolean legacy) {
    String asSent = Labels.quoteName(name) + operator + Labels.quote(value);
    String label = LegacyNames.LABEL.unescape(name);
    String metric = LegacyNames.METRIC.unescape(value);
    if (legacy && !label.equals(name)) {
      String plain = Labels.quoteName(label);
      return List.of(
          plain + "!=''," + plain + operator + Labels.quote(value), plain + "=''," + asSent);
    } else if (legacy
        && name.equals(Labels.METRIC_NAME)
        && !operator.endsWith("~")
        && !metric.equals(value)) {
      String plain = name + operator + Labels.quote(metric);
      return operator.equals("=") ? List.of(plain, asSent) : List.of(plain + "," + asSent);
    }
    return List.of(asSent);
  }

  /** The client lists what it accepts, the best first, either packed or one by one. */
  private static boolean prefersChunks(UnknownFieldSet.Field accepted) throws IOException {
    List<Long> types = new ArrayList<>(accepted.getVarintList());
    for (ByteString packed : accepted.getLengthDelimitedList()) {
      for (CodedInputStream in = packed.newCodedInput(); !in.isAtEnd(); ) {
        types.add(in.readInt64());
      }
    }
    return !types.isEmpty()
        && types.stream()
                .filter(type -> type == SAMPLES || type == STREAMED_XOR_CHUNKS)
                .findFirst()
                .orElseThrow(
                    () ->
                        QueryException.badRequest(
                            "the client must accept SAMPLES or STREAMED_XOR_CHUNKS"))
            == STREAMED_XOR_CHUNKS;
  }

  private static long millis(UnknownFieldSet message, int field) {
    return Math.clamp(number(message, field), -QueryTimes.MILLIS_MAX, QueryTimes.MILLIS_MAX);
  }

  private static long number(UnknownFieldSet message, int field) {
    List<Long> values = message.getField(field).getVarintList();
    return values.isEmpty() ? 0 : values.getLast();
  }

  private static String text(UnknownFieldSet message, int field) {
    List<ByteString> values = message.getField(field).getLengthDelimitedList();
    ByteString text = values.isEmpty() ? ByteString.EMPTY : values.getLast();
    if (!text.isValidUtf8()) {
      throw QueryException.badRequest("a matcher is not UTF-8");
    }
    return text.toStringUtf8();
  }
}
