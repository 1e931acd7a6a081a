package io.skerry.sim.cluster;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.promql.Query;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.fanout.ReadListener;
import io.skerry.query.fanout.ReadRequest;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Partitioner;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.RoutedRows;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.series.retention.Selector;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A calm simulated cluster that is partitioned by site, joins HA pairs, and answers PromQL. */
final class PairedCluster {
  static final Duration PATIENCE = Duration.ofSeconds(60);
  static final PushDown BY_SITE = new PushDown(true, List.of("site"), "replica");

  final SimCluster cluster;
  final SimWorld world;
  final Operator operator;

  PairedCluster(long seed, int splitDepth, Consumer<SimCluster> beforeStart) {
    this(seed, "site", splitDepth, beforeStart);
  }

  /** With another partition label, for which {@link #BY_SITE} is wrong. */
  PairedCluster(long seed, String partitionBy, int splitDepth, Consumer<SimCluster> beforeStart) {
    var spec = new ClusterSpec("test", 2, List.of(partitionBy), List.of(List.of("l1", "l2", "l3")));
    var shape = new Shape(3, 2, 1, 1, 2, 1, 0, 4 << 20, splitDepth);
    cluster = new SimCluster(seed, shape, LogSettings.defaults(), spec);
    world = cluster.world();
    beforeStart.accept(cluster);
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    operator = new Operator(cluster);
    change(
        new AdminRequest.Configure(
            ReplicaMarks.LABEL.name(), ReplicaMarks.LABEL.codec().encode("replica")));
  }

  void change(AdminRequest request) {
    operator.await(request, PATIENCE, reply -> !(reply instanceof AdminReply.Failed));
  }

  /** Has every series kept raw for a period, and then as buckets for another. */
  void keepRollups(long rawMillis, RollupPeriods.Kept buckets, long graceMillis) {
    var change =
        new RetentionChange(
            Optional.empty(),
            Optional.of(rawMillis),
            false,
            Optional.of(graceMillis),
            false,
            Optional.of(RollupPeriods.after(rawMillis, List.of(buckets))));
    change(new AdminRequest.ChangeRetention(change, true, false));
  }

  void write(BatchBuilder batch) {
    write(partitioner -> RoutedRows.of(batch.build(), partitioner, "replica"));
  }

  void write(Function<Partitioner, RoutedRows> routed) {
    SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
    RoutedRows rows = routed.apply(gateway.node().partitioner());
    List<WriteResult> results = new ArrayList<>();
    gateway.host().post(() -> gateway.node().write(rows, results::add));
    world.await("a write", PATIENCE, () -> results.contains(new WriteResult.Stored()));
  }

  /** The range is inclusive. */
  void delete(List<Matcher> matchers, long fromMillis, long toMillis, String requestId) {
    var deletion =
        new Deletion(List.of(Selector.of(matchers)), fromMillis * 1_000_000, toMillis * 1_000_000);
    change(
        new AdminRequest.Delete(
            deletion, Deletes.Reach.EVERYWHERE, deletion.requestKey(requestId)));
  }

  /** It returns once the node is back and the cluster has settled. */
  void crashAStorageNode(int downSeconds) {
    var host = world.pick(world.hosts(Role.STORAGE));
    host.kill();
    world.runFor(Duration.ofSeconds(downSeconds));
    cluster.start(host);
    cluster.awaitReady(PATIENCE);
    operator.awaitSettled(Duration.ofMinutes(2));
  }

  /** A range query's series, or its {@link QueryException}. */
  List<Result.Series> ask(String text, QueryTimes times, PushDown pushDown, boolean cached) {
    return ask(text, times, pushDown, cached, List.of());
  }

  /** The same, with some more matchers in each selector. */
  List<Result.Series> ask(
      String text, QueryTimes times, PushDown pushDown, boolean cached, List<Matcher> scope) {
    QueryBudget budget = new QueryMemory(1 << 30).newBudget();
    Query query = Query.plan(text, times, 100_000, pushDown, budget);
    ReadTask.Evaluate whole = ReadTask.Evaluate.of(query.fragments());
    List<ReadTask.Filter> narrowed =
        whole.filters().stream()
            .map(each -> ReadTask.Filter.of(each.compile().and(scope)))
            .toList();
    ReadTask task =
        new ReplicaFilters("replica").translate(new ReadTask.Evaluate(narrowed, whole.pipelines()));
    var outputs = Chunks.readPartials(read(task, cached), query.fragments().size(), budget);
    return ((Result.Matrix) query.finish(outputs)).series();
  }

  /** A task's chunks, or its {@link QueryException}. */
  List<Slice> read(ReadTask task, boolean cached) {
    QueryBudget budget = new QueryMemory(1 << 30).newBudget();
    ReadRequest request = ReadRequest.of(task, world.cluster(), false);
    var answer = new Answer();
    SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
    gateway
        .host()
        .post(
            () ->
                gateway.reader().start(cached ? request : request.withoutCache(), budget, answer));
    world.await("an answer", PATIENCE, () -> answer.complete || answer.failure != null);
    if (answer.failure != null) {
      throw answer.failure;
    }
    return answer.chunks;
  }

  /** The steps that the result caches have served. */
  double cachedSteps() {
    return world.hosts(Role.STORAGE).stream()
        .mapToDouble(
            node ->
                node.metrics().value("skerry_storage_result_cache_steps_total", "result", "hit"))
        .sum();
  }

  private static final class Answer implements ReadListener {
    final List<Slice> chunks = new ArrayList<>();
    boolean complete;
    @Nullable QueryException failure;

    @Override
    public boolean onChunk(Slice chunk) {
      return chunks.add(chunk);
    }

    @Override
    public void onComplete() {
      complete = true;
    }

    @Override
    public void onFailure(QueryException cause) {
      failure = cause;
    }
  }
}
