package io.skerry.sim.cluster;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.Query;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.fanout.ReadListener;
import io.skerry.query.fanout.ReadRequest;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Refreshes some panels over all that the other clients write. Each goes in one task with a twin
 * that no cache has seen and no wide scan serves, so the two read the same snapshots and must give
 * the same answer.
 */
public final class Panels {
  private static final long NOW_MILLIS = Writers.NOW_NANOS / 1_000_000;
  private static final long DAY_MILLIS = 86_400_000;
  private static final long LOOKBACK_MILLIS = 20_000;

  /** It accepts every series, but a wide scan takes only one matcher on the name. */
  public static final Matcher ORDINARY_SCAN =
      new Matcher(Matcher.Type.NOT_EQUAL, Labels.METRIC_NAME, "no name");

  /** The text has a place for a twin's matcher. */
  public record Panel(String text, long startMillis, long stepMillis, int steps) {}

  /** Of what the {@link Clients} and the {@link Remover} write. */
  public static final List<Panel> USUAL =
      List.of(
          new Panel(
              "label_replace(sum by (__name__) (sum_over_time({d!='',%s}[1d])), 'm', '$0',"
                  + " '__name__', '.+')",
              NOW_MILLIS - 12 * DAY_MILLIS, DAY_MILLIS, 14),
          new Panel("max_over_time(m_w{%s}[50ms])", NOW_MILLIS, 20, 25),
          new Panel("max by (d) (m_w{%s})", NOW_MILLIS + 100, 200, 0),
          new Panel(
              "topk(2, max_over_time((m_a{%s} - m_b)[2d:1d]))",
              NOW_MILLIS - 9 * DAY_MILLIS, DAY_MILLIS, 10));

  public static final List<Panel> WITH_PAIR =
      Stream.concat(
              USUAL.stream(),
              Stream.of(new Panel("sum(sum_over_time(p_v{%s}[15s]))", NOW_MILLIS, 15_000, 60)))
          .toList();

  /** Its windows cut the {@link Archivist}'s buckets, so its answer changes as they are made. */
  public static final List<Panel> OF_ROLLUPS =
      List.of(new Panel("sum(max_over_time(a_kwh{%s}[1300ms]))", Archivist.START, 1_300, 46));

  private final SimCluster cluster;
  private final SimWorld world;
  private final List<Panel> panels;
  private int twins;
  private boolean working;

  public Panels(SimCluster cluster, List<Panel> panels) {
    this.cluster = cluster;
    world = cluster.world();
    this.panels = panels;
  }

  public void start() {
    working = true;
    refreshLater();
  }

  public void stop() {
    working = false;
  }

  private void refreshLater() {
    world.after(
        Duration.ofMillis(world.random().nextInt(800)),
        () -> {
          if (working) {
            refresh(world.pick(panels));
            refreshLater();
          }
        });
  }

  private void refresh(Panel panel) {
    long start = panel.startMillis + world.random().nextInt(3) * panel.stepMillis;
    var times = new QueryTimes(start, start + panel.steps * panel.stepMillis, panel.stepMillis);
    String twin = "twin!='" + twins++ + "'";
    boolean fromFollowers = world.chance(0.3);
    do {
      var answers = new Answers(panel.text.formatted(""), panel.text.formatted(twin), times);
      ReadRequest request =
          ReadRequest.of(answers.task(), world.cluster(), fromFollowers).by(cluster.querier, 0);
      cluster
          .anyGateway()
          .ifPresent(
              at -> at.host().post(() -> at.reader().start(request, answers.budget, answers)));
    } while (world.chance(0.2));
  }

  private final class Answers implements ReadListener {
    private final QueryBudget budget = new QueryMemory(64 << 20).newBudget();
    private final List<Slice> chunks = new ArrayList<>();
    private final String text;
    private final Query cached;
    private final Query fresh;

    Answers(String text, String twin, QueryTimes times) {
      this.text = text;
      cached = Query.plan(text, times, LOOKBACK_MILLIS, budget);
      fresh = Query.plan(twin, times, LOOKBACK_MILLIS, budget);
    }

    ReadTask task() {
      List<Fragment> both = new ArrayList<>(cached.fragments());
      for (Fragment each : fresh.fragments()) {
        List<Matcher> matchers = new ArrayList<>(each.matchers());
        matchers.add(ORDINARY_SCAN);
        both.add(new Fragment(matchers, each.pipeline().after(cached.fragments().size())));
      }
      return ReadTask.Evaluate.of(both);
    }

    @Override
    public boolean onChunk(Slice chunk) {
      return chunks.add(chunk);
    }

    @Override
    public void onComplete() {
      int each = cached.fragments().size();
      List<List<Partial>> outputs = Chunks.readPartials(chunks, 2 * each, budget);
      List<String> shown = lines(cached.finish(outputs.subList(0, each)));
      List<String> right = lines(fresh.finish(outputs.subList(each, 2 * each)));
      if (!shown.equals(right)) {
        throw world.failure(
            "CachesChangeNoAnswer: " + text + " gave " + shown + " in place of " + right);
      }
    }

    /** The other readers judge which reads may fail. */
    @Override
    public void onFailure(QueryException failure) {
      if (failure.kind() == QueryException.Kind.EXECUTION) {
        throw world.failure("CachesChangeNoAnswer: " + text + " failed: " + failure.getMessage());
      }
    }
  }

  private static List<String> lines(Result result) {
    return ((Result.Matrix) result)
        .series().stream()
            .map(it -> it.labels() + Arrays.toString(it.millis()) + Arrays.toString(it.values()))
            .toList();
  }
}
