package io.skerry.sim.cluster;

import static io.skerry.sim.cluster.DrawnPairs.MINUTE;
import static io.skerry.sim.cluster.DrawnPairs.SCRAPES;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.base.format.Feature;
import io.skerry.control.admin.AdminRequest.HoldRollups;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Matcher;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.testkit.SimHost;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A finalize, a flush, a merge, a rollup, a restore and an import change no answer about {@link
 * DrawnPairs}, cached or not. The history begins at format level 5, as 0.8.0 stored it.
 */
final class LastingAnswersTest {
  private static final long HOUR = 60 * MINUTE;
  private static final long DAY = 24 * HOUR;
  private static final long BUCKET = 6 * HOUR;
  private static final long RAW = 5 * DAY;
  private static final long TODAY = Writers.NOW_NANOS / 1_000_000 / DAY * DAY;

  /** Compaction rolls up to here, which is the middle of the history. */
  private static final long DUE = TODAY - RAW;

  /** A copy has this before it is filled, since the cache keeps no empty result. */
  private static final DrawnPairs.Sample LIVE = new DrawnPairs.Sample(0, "", 0, DUE + HOUR, 1);

  private record Question(String text, QueryTimes times, List<Matcher> scope) {}

  /** Rollups answer these exactly, or they read only what stays raw. */
  private static final List<Question> EXACT =
      Stream.of(
              asked(
                  new QueryTimes(DUE, DUE + BUCKET, BUCKET),
                  "increase(kwh[6h])",
                  "increase(kwh[12h])",
                  "sum_over_time(kwh[6h])",
                  "kwh"),
              asked(
                  new QueryTimes(DUE + 2 * MINUTE, DUE + SCRAPES * MINUTE, MINUTE),
                  "count_over_time(kwh[2m])",
                  "increase(kwh[2m])"),
              Stream.of(List.<Matcher>of(), List.of(Matcher.upToRevision(0)))
                  .map(
                      scope ->
                          new Question(
                              "{__name__=~'grid_.+'}",
                              new QueryTimes(TODAY, TODAY + 5 * MINUTE, MINUTE),
                              scope)))
          .flatMap(each -> each)
          .toList();

  private static final List<Question> ALL =
      Stream.of(
              EXACT.stream(),
              asked(new QueryTimes(DUE - BUCKET, DUE + HOUR, 15 * MINUTE), "sum(kwh)"),
              asked(
                  new QueryTimes(DUE - 10 * MINUTE, DUE + 10 * MINUTE, MINUTE),
                  "kwh",
                  "increase(kwh[3m])",
                  "resets((kwh * 8)[10m:1m])",
                  "sum by (meter) (sum_over_time(kwh{replica='b'}[5m]))"))
          .flatMap(each -> each)
          .toList();

  private final Map<Question, Map<String, Float>> answers = new HashMap<>();
  private Random random;
  private DrawnPairs pairs;
  private PairedCluster test;
  private int deletes;

  private static Stream<Question> asked(QueryTimes times, String... texts) {
    return Stream.of(texts).map(text -> new Question(text, times, List.of()));
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noUpkeepChangesAnAnswer(long seed) throws IOException {
    random = new Random(seed);
    pairs = new DrawnPairs(random, DUE);
    test = start(seed, true);
    write(List.of(LIVE));
    write(pairs.scraped(false));
    write(pairs.corrections(0));
    write(pairs.scraped(true));
    write(pairs.someNear());
    deleteSome(false);
    learn("the writes at level 5");
    check(copyOf(Exports.ofBackup(test), seed, false), ALL, "a restore from level 5");

    test.world.hosts().forEach(SimHost::finalizeUpgrade);
    for (int round = 0; round < 2; round++) {
      check(test, ALL, "the finalize");
      test.world.runFor(Duration.ofSeconds(30));
    }

    double merges = merges();
    write(pairs.corrections(0));
    write(pairs.corrections(1));
    deleteSome(true);
    write(pairs.someNear());
    test.write(pairs.spellings(TODAY));
    learn("the later writes");
    test.operator.flush(PairedCluster.PATIENCE);
    check(test, ALL, "a flush");
    test.operator.splitAnyRegion();
    test.world.runFor(Duration.ofSeconds(60));
    assertThat(merges()).isGreaterThan(merges);
    check(test, ALL, "merges");
    check(copyOf(Exports.of(test, Long.MAX_VALUE), seed, false), ALL, "an import");

    keepRollups(test);
    Exports.awaitRollups(test, DUE);
    assertThat(Exports.hasRawPoints(test, DUE + MINUTE)).isTrue();
    check(test, EXACT, "the rollup");
    learn("the rollup");
    check(copyOf(Exports.of(test, Long.MAX_VALUE), seed, true), ALL, "an import of rollups");
    check(copyOf(Exports.ofBackup(test), seed, true), ALL, "a restore of rollups");
  }

  private static PairedCluster start(long seed, boolean atLevel5) {
    return new PairedCluster(
        seed,
        1,
        cluster -> {
          cluster.setDay(Duration.ofDays(1));
          if (atLevel5) {
            int level = Feature.FIXED_RANK.level() - 1;
            cluster.world().hosts().forEach(host -> host.setFormatLevel(level));
          }
        });
  }

  private static void keepRollups(PairedCluster cluster) {
    cluster.keepRollups(RAW, new RollupPeriods.Kept(BUCKET, 100 * DAY), 1_000);
  }

  private void write(List<DrawnPairs.Sample> samples) {
    test.write(DrawnPairs.batchOf(samples));
    if (random.nextInt(3) > 0) {
      test.operator.flush(PairedCluster.PATIENCE);
    }
  }

  private void deleteSome(boolean byReplica) {
    for (int count = 0; count < 3; count++) {
      List<Matcher> matchers = new ArrayList<>();
      matchers.add(new Matcher(Matcher.Type.REGEX, "meter", "\\d*" + random.nextInt(10)));
      if (byReplica && count > 0) {
        matchers.add(Matcher.equal("replica", count == 1 ? "a" : "").asOnReplica());
      }
      long from = pairs.anyNearTime();
      test.delete(matchers, from, from + MINUTE * random.nextInt(1, 4), "id" + deletes++);
    }
  }

  private double merges() {
    return test.world.hosts(Role.STORAGE).stream()
        .mapToDouble(node -> node.metrics().value("skerry_storage_compactions_total"))
        .sum();
  }

  /** A new cluster that has taken some lines while all questions were open as panels. */
  private PairedCluster copyOf(List<String> lines, long seed, boolean withRollups)
      throws IOException {
    PairedCluster copy = start(seed + 1_000, false);
    if (withRollups) {
      keepRollups(copy);
      copy.change(new HoldRollups(seed, HoldRollups.Step.BEGIN_IMPORT));
    }
    copy.write(DrawnPairs.batchOf(List.of(LIVE)));
    for (Question question : ALL) {
      ask(copy, question, true);
      ask(copy, question, true);
    }
    Exports.send(copy, lines);
    return copy;
  }

  /** Takes the present answers for the right ones, which the cached ones must be too. */
  private void learn(String after) {
    ALL.forEach(question -> answers.put(question, ask(test, question, false)));
    assertThat(EXACT.subList(0, 6)).noneMatch(question -> answers.get(question).isEmpty());
    check(test, ALL, after);
  }

  private void check(PairedCluster cluster, List<Question> questions, String after) {
    for (Question question : questions) {
      for (boolean cached : List.of(true, false, true)) {
        Map<String, Float> due = answers.get(question);
        Map<String, Float> given = ask(cluster, question, cached);
        assertThat(
                Stream.concat(due.keySet().stream(), given.keySet().stream())
                    .distinct()
                    .filter(key -> !Objects.equals(due.get(key), given.get(key)))
                    .map(key -> "%s: %s for %s".formatted(key, given.get(key), due.get(key))))
            .as("%s after %s, %s", question.text, after, cached ? "cached" : "not cached")
            .isEmpty();
      }
    }
  }

  /** Values are rounded, since sums are taken in any order. */
  private static Map<String, Float> ask(PairedCluster cluster, Question question, boolean cached) {
    Map<String, Float> values = new TreeMap<>();
    for (Result.Series series :
        cluster.ask(question.text, question.times, PairedCluster.BY_SITE, cached, question.scope)) {
      for (int at = 0; at < series.millis().length; at++) {
        values.put(
            "%s at minute %d".formatted(series.labels(), (series.millis()[at] - DUE) / MINUTE),
            (float) series.values()[at]);
      }
    }
    return values;
  }
}
