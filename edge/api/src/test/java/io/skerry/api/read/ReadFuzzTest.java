package io.skerry.api.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.airlift.compress.v3.snappy.SnappyCompressor;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.Query;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.pipeline.FragmentRunner;
import io.skerry.promql.syntax.Parser;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.query.protocol.Sought;
import io.skerry.series.Condition;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/**
 * Takes wide queries, filters and remote reads as far as a storage node's first scan. {@code
 * JAZZER_FUZZ=1} searches further.
 */
class ReadFuzzTest {
  private static final ReplicaFilters REPLICAS = new ReplicaFilters("replica");

  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @FuzzTest(maxDuration = "4m")
  void anyChoices(FuzzedDataProvider data) {
    isTaken(new WideReads(bound -> data.consumeInt(0, bound - 1)));
  }

  @Test
  void wideReadsAreCheapOrRefused() {
    int seeds = Integer.getInteger("seeds", 400);
    long taken =
        IntStream.range(0, seeds)
            .filter(seed -> isTaken(new WideReads(new Random((31L * seed) << 16)::nextInt)))
            .count();
    assertThat(taken).isBetween(seeds / 10L, seeds * 9L / 10);
  }

  @Test
  void escapedNamesDoNotMultiplyALongRemoteRead() {
    List<String> names = new ArrayList<>(Collections.nCopies(25_000, "a"));
    IntStream.range(0, 6).forEach(number -> names.addFirst("U__a_2d_" + number));
    byte[] body = remoteRead(1, names.stream().map(name -> field(2, name)).toList());
    assertThat(WideReads.isTakenCheaply(() -> parseRemoteRead(body))).isFalse();
  }

  @Test
  void theFiltersPartsHaveEachSeriesInScopeOnce() {
    var draw = new WideReads(new Random(1)::nextInt);
    ReadTask.Evaluate task =
        taskOf("m", QueryTimes.instant(0), new QueryMemory(1 << 20).newBudget());
    for (int round = 0; round < 2000; round++) {
      List<List<Matcher>> filters =
          Stream.generate(() -> Parser.parseFilter(shortFilter(draw))).limit(3).toList();
      List<Selection> parts = scopeOf(filters).narrow(task, REPLICAS).selections();
      Labels series =
          Labels.of("__name__", "m", "a", draw.oneOf("x", "y", "z"), "b", draw.oneOf("x", "y"));
      assertThat(parts.stream().filter(part -> passes(series, part.matchers())))
          .hasSize(filters.stream().anyMatch(each -> passes(series, each)) ? 1 : 0);
    }
  }

  private static boolean passes(Labels series, List<Matcher> matchers) {
    return matchers.stream().allMatch(each -> each.matches(series));
  }

  private static String shortFilter(WideReads draw) {
    return "{%s}"
        .formatted(
            WideReads.joined(
                draw.below(4),
                _ -> draw.oneOf("a", "b") + operator(draw) + draw.oneOf("'x'", "'y'", "'x|z'"),
                ","));
  }

  private static String operator(WideReads draw) {
    return draw.oneOf("=", "!=", "=~", "!~");
  }

  private static boolean isTaken(WideReads draw) {
    if (draw.below(4) == 0) {
      List<ByteString> matchers = new ArrayList<>();
      for (int kinds = 1 + draw.below(3); kinds > 0; kinds--) {
        ByteString type = ByteString.copyFrom(new byte[] {8, (byte) draw.below(4)});
        ByteString matcher = type.concat(field(2, draw.name())).concat(field(3, draw.value()));
        int count = Math.min(draw.count(), 2 * RemoteReadRequest.BYTES_MAX / matcher.size());
        matchers.addAll(Collections.nCopies(count, matcher));
      }
      byte[] body = remoteRead(draw.count(), matchers);
      return WideReads.isTakenCheaply(() -> parseRemoteRead(body));
    }
    String query = query(draw, 3);
    List<String> filters = Stream.generate(() -> selector(draw)).limit(draw.below(4)).toList();
    var times = new QueryTimes(0, 1000L * draw.count(), 1000);
    try {
      return WideReads.isTakenCheaply(() -> prepare(query, filters, times));
    } catch (AssertionError | RuntimeException failure) {
      List<String> shown = filters.stream().map(ReadFuzzTest::excerpt).toList();
      throw new AssertionError(excerpt(query) + " with " + shown + " at " + times, failure);
    }
  }

  private static String excerpt(String text) {
    return "%.200s (%d characters)".formatted(text, text.length());
  }

  private static String selector(WideReads draw) {
    String matcher = "%s%s'%s'".formatted(draw.name(), operator(draw), draw.value());
    return "{" + draw.many(matcher, ",") + "}";
  }

  private static String query(WideReads draw, int depth) {
    if (depth == 0) {
      return draw.below(2) == 0 ? "m" : "m" + selector(draw);
    }
    String inner = query(draw, draw.below(depth));
    return switch (draw.below(7)) {
      case 0 -> tree(inner, draw.oneOf("+", " or ", " and on (site) "), draw.count(), 1 << 20);
      case 1 -> draw.many("(" + inner + ")", draw.oneOf("+", "^", " unless "));
      case 2 -> "sum by (%s) (%s)".formatted(draw.many(draw.name(), ","), inner);
      case 3 -> "max_over_time((%s)[%dm:%ds])".formatted(inner, draw.count(), draw.count());
      case 4 -> "label_replace(%s, 'a', '$1', 'b', '%s')".formatted(inner, draw.value());
      case 5 ->
          "(%s) * on (%s) group_left (%s) (%s)"
              .formatted(inner, draw.many("a#", ","), draw.many("b#", ","), query(draw, 0));
      default -> {
        int levels = draw.count();
        yield draw.oneOf("(", "abs(", "-(", "sum(").repeat(levels) + inner + ")".repeat(levels);
      }
    };
  }

  private static String tree(String leaf, String operator, int leaves, int lengthMax) {
    if (leaves < 2 || lengthMax < 2 * leaf.length()) {
      return leaf;
    }
    String half = tree(leaf, operator, leaves / 2, lengthMax / 2);
    return "(" + half + ")" + operator + "(" + half + ")";
  }

  private static void prepare(String query, List<String> filters, QueryTimes times) {
    try (QueryBudget budget = new QueryMemory(64 << 20).newBudget()) {
      Scope scope =
          scopeOf(
              filters.isEmpty() || Parser.isTooLong(filters)
                  ? List.of(List.of())
                  : filters.stream().map(Parser::parseFilter).toList());
      ReadTask task = REPLICAS.translate(scope.narrow(taskOf(query, times, budget), REPLICAS));
      byte[] coded = ReadTask.CODEC.encode(task);
      ReadTask.checkSize(coded.length);
      var _ = Sought.by(task);
      var received = (ReadTask.Evaluate) ReadTask.CODEC.decode(Slice.of(coded));
      assertThat(received.selections().size()).isEqualTo(task.filters().size());
      new FragmentRunner(received.pipelines(), budget).endRegion((_, _) -> {});
    }
  }

  private static ReadTask.Evaluate taskOf(String query, QueryTimes times, QueryBudget budget) {
    return ReadTask.Evaluate.of(Query.plan(query, times, 300_000, budget).fragments());
  }

  private static Scope scopeOf(List<List<Matcher>> filters) {
    return new Scope(
        filters.stream().map(each -> each.stream().map(Condition::of).toList()).toList());
  }

  private static void parseRemoteRead(byte[] body) {
    for (RemoteReadRequest.Query query : RemoteReadRequest.decode(body, true).queries()) {
      query.selectors().forEach(Parser::parseFilter);
    }
  }

  private static byte[] remoteRead(int queries, List<ByteString> matchers) {
    ByteString query =
        field(1, ByteString.copyFrom(matchers.stream().map(each -> field(3, each)).toList()));
    int copies = Math.min(queries, 1 + RemoteReadRequest.BYTES_MAX / query.size());
    byte[] plain = ByteString.copyFrom(Collections.nCopies(copies, query)).toByteArray();
    SnappyCompressor snappy = SnappyCompressor.create();
    byte[] body = new byte[snappy.maxCompressedLength(plain.length)];
    return Arrays.copyOf(body, snappy.compress(plain, 0, plain.length, body, 0, body.length));
  }

  private static ByteString field(int number, String text) {
    return field(number, ByteString.copyFromUtf8(text));
  }

  private static ByteString field(int number, ByteString content) {
    var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(content).build();
    return UnknownFieldSet.newBuilder().addField(number, field).build().toByteString();
  }
}
