package io.skerry.sim.cluster;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.query.fanout.ReadListener;
import io.skerry.query.fanout.ReadRequest;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadClient.Rank;
import io.skerry.query.protocol.ReadMessage;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One sender asks every node for ten times the reads that they can serve, beside a rule and another
 * sender's dashboard. Each scan keeps its storage node's loop busy for a while.
 */
public final class ReadStorm {
  private static final Duration SCAN_COST = Duration.ofMillis(8);
  private static final Duration STORM_GAP = SCAN_COST.dividedBy(10);
  private static final Duration LENGTH = Duration.ofSeconds(6);
  private static final Duration RECOVERY = Duration.ofSeconds(5);
  private static final Duration BYSTANDER_GAP = Duration.ofMillis(200);

  /** For how long a busy loop takes messages between two stretches of work. */
  private static final Duration BREATH = Duration.ofMillis(1);

  private static final ReadClient STORMER = new ReadClient(Rank.DASHBOARD, "anonymous", 1);
  private static final ReadClient ENGINEER = new ReadClient(Rank.DASHBOARD, "anonymous", 2);
  private static final ReadClient EVALUATOR = new ReadClient(Rank.RULE, "anonymous", 3);

  private final SimCluster cluster;
  private final SimWorld world;
  private final ReadRequest request;
  private final QueryMemory memory = new QueryMemory(64 << 20);
  private final Map<String, Duration> owedWork = new HashMap<>();
  private boolean costly = true;
  private int open;
  private int refused;

  /** To be made before any read. */
  public ReadStorm(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    // As rules, the run's other queries would rightly keep the bystanders waiting for seconds.
    cluster.querier = new ReadClient(Rank.DASHBOARD, "", 0);
    Matcher matcher = new Matcher(Matcher.Type.REGEX, "d", "absent.*");
    if (world.chance(0.5)) {
      // Nodes answer this at once. Gateways would not even ask, if they had the summaries.
      matcher = Matcher.equal("d", "absent");
      world.network().addFilter((_, _, message) -> !(message instanceof ReadMessage.Summaries));
    }
    var filter = ReadTask.Filter.of(Selection.of(matcher));
    var task = new ReadTask.ListLabels(List.of(filter), Optional.of("d"), 0);
    request = ReadRequest.of(task, world.cluster(), false);
  }

  public void run() {
    world
        .network()
        .addFilter(
            (_, to, message) -> {
              // Without a task it only asks after its scan.
              if (costly && message instanceof ReadMessage.Open scan && scan.task().length() > 0) {
                owedWork.merge(to, SCAN_COST, Duration::plus);
              }
              return true;
            });
    world.hosts(Role.STORAGE).forEach(this::work);

    long endNanos = world.nowNanos() + LENGTH.toNanos();
    keepAsking(STORMER, STORM_GAP, endNanos, Optional.empty());
    keepAsking(EVALUATOR, BYSTANDER_GAP, endNanos, Optional.of(Duration.ofSeconds(1)));
    keepAsking(ENGINEER, BYSTANDER_GAP, endNanos, Optional.of(Duration.ofSeconds(2)));
    world.runFor(LENGTH.plus(RECOVERY));
    costly = false;

    if (refused == 0 || open > 0) {
      throw world.failure(
          "OverloadEndsByItself: %d reads were refused, and %d still wait"
              .formatted(refused, open));
    }
    if (failovers() > 0) {
      throw world.failure("OverloadMovesNoRegion: a region failed over");
    }
  }

  private double failovers() {
    return world.hosts(Role.CONTROLLER).stream()
        .mapToDouble(
            host ->
                host.metrics()
                    .value(
                        "skerry_controller_moves_total", "reason", "failover", "outcome", "done"))
        .sum();
  }

  private void work(SimHost node) {
    Duration owed = Optional.ofNullable(owedWork.remove(node.id())).orElse(Duration.ZERO);
    if (owed.isPositive()) {
      node.work(owed);
    }
    if (costly) {
      world.after(owed.plus(BREATH), () -> work(node));
    }
  }

  /** With no {@code limit} on its waits, the client may also be refused. */
  private void keepAsking(
      ReadClient client, Duration gap, long endNanos, Optional<Duration> limit) {
    if (world.nowNanos() < endNanos) {
      var gateway = cluster.anyGateway().orElseThrow();
      var answer = new Answer(client, limit);
      open++;
      gateway
          .host()
          .post(() -> gateway.reader().start(request.by(client, 0), memory.newBudget(), answer));
      world.after(gap, () -> keepAsking(client, gap, endNanos, limit));
    }
  }

  private final class Answer implements ReadListener {
    private final long sentNanos = world.nowNanos();
    private final ReadClient client;
    private final Optional<Duration> limit;

    Answer(ReadClient client, Optional<Duration> limit) {
      this.client = client;
      this.limit = limit;
    }

    @Override
    public boolean onChunk(Slice chunk) {
      return true;
    }

    @Override
    public void onComplete() {
      open--;
      Duration waited = Duration.ofNanos(world.nowNanos() - sentNanos);
      if (waited.compareTo(limit.orElse(waited)) > 0) {
        throw world.failure(
            "AStormStopsNobody: %s waited %d ms".formatted(client, waited.toMillis()));
      }
    }

    @Override
    public void onFailure(QueryException failure) {
      open--;
      refused++;
      if (limit.isPresent() || !String.valueOf(failure.getMessage()).contains("overloaded")) {
        throw world.failure("AStormStopsNobody: " + client + " got " + failure.getMessage());
      }
    }
  }
}
