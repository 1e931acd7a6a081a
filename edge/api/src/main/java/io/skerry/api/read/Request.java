package io.skerry.api.read;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.plan.Lookbacks;
import io.skerry.promql.plan.PushDown;
import io.skerry.query.fanout.ClusterReader;
import io.skerry.query.fanout.Read;
import io.skerry.query.fanout.ReadListener;
import io.skerry.query.fanout.ReadRequest;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadCost;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.Labels;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.RetentionGaps;
import io.skerry.series.retention.RolledUpTimes;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One HTTP read: its parameters, its limits, and the bridge from its thread to the loop. */
final class Request implements AutoCloseable {
  private static final long TIMEOUT_DEFAULT_MILLIS = 30_000;
  private static final long TIMEOUT_MAX_MILLIS = 120_000;

  /** Takes each chunk of an answer. */
  @FunctionalInterface
  interface ChunkHandler {
    /** Returns false if it wants no more. */
    boolean accept(Slice chunk) throws IOException;
  }

  /** Takes each chunk of an answer into what has been gathered so far. */
  @FunctionalInterface
  interface Gatherer<T> {
    /** Returns false if it wants no more. */
    boolean add(T gathered, Slice chunk);
  }

  /** Makes an empty result, whose memory is given back if the read starts over. */
  @FunctionalInterface
  interface Start<T> {
    T empty(QueryBudget memory) throws IOException;
  }

  private sealed interface Event {}

  /** A chunk that is on its way into the {@link Surplus}. */
  private record Ahead(CompletableFuture<Event> outcome) implements Event {}

  private record SetAside(Supplier<Slice> kept) implements Event {}

  private record StartOver() implements Event {}

  private record Chunk(Slice bytes) implements Event {}

  private record Complete() implements Event {}

  private record Failure(QueryException cause) implements Event {}

  private final Parameters parameters;
  private final NodeContext context;
  private final ClusterReader reader;
  private final ReadLimits limits;
  private final QueryBudget budget;
  private final Surplus surplus;

  /** Bounded by the budget, and by the read's flow control. */
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();

  private volatile @Nullable QueryException stopCause;
  private final QueryProgress progress = new QueryProgress();
  private final Lookbacks lookbacks;
  private final RetentionGaps gaps;
  private final RolledUpTimes rolledUp;
  private final Set<String> warnings = new LinkedHashSet<>();
  private final Consumer<List<String>> setWarnings;
  private final ReplicaFilters replicas;
  private volatile @Nullable Future<?> deadline;
  private volatile Subject subject;
  private boolean reading;

  /** Used on the loop only. */
  private @Nullable Read read;

  Request(
      HttpExchange exchange,
      NodeContext context,
      ClusterReader reader,
      ReadLimits limits,
      QueryBudget budget,
      Surplus surplus,
      Lookbacks lookbacks,
      RetentionGaps gaps,
      RolledUpTimes rolledUp,
      ReplicaFilters replicas) {
    this.replicas = replicas;
    this.gaps = gaps;
    this.rolledUp = rolledUp;
    setWarnings = all -> JsonResponse.warnInHeader(exchange, all);
    this.lookbacks = lookbacks;
    parameters = new Parameters(exchange);
    subject = Subject.of(exchange);
    this.context = context;
    this.reader = reader;
    this.limits = limits;
    this.budget = budget;
    this.surplus = surplus;
    exchange.onClientLeft(() -> stop(QueryException.Kind.CANCELLED, "the client left"));
  }

  Parameters parameters() {
    return parameters;
  }

  Subject subject() {
    return subject;
  }

  /** For a read that does not name it in its parameters. */
  void setSubject(Subject subject) {
    this.subject = subject;
  }

  ReadLimits limits() {
    return limits;
  }

  QueryBudget budget() {
    return budget;
  }

  QueryProgress progress() {
    return progress;
  }

  /** The cluster's lookbacks. */
  Lookbacks lookbacks() {
    return lookbacks;
  }

  /** Several {@code extra_filters[]} divide a region's series, so partners may not meet there. */
  PushDown pushDown() {
    return new PushDown(
        true,
        parameters.scope().alternatives().size() == 1 ? context.cluster().partitionBy() : List.of(),
        replicas.label());
  }

  RetentionGaps gaps() {
    return gaps;
  }

  RolledUpTimes rolledUp() {
    return rolledUp;
  }

  /** For a look-up. A series may have had a point at any time within one of its buckets. */
  List<ReadTask.Filter> throughBuckets(List<ReadTask.Filter> filters) {
    return filters.stream()
        .map(
            each ->
                new ReadTask.Filter(
                    each.conditions(),
                    each.minNanos(),
                    rolledUp.throughBucket(each.maxNanos()),
                    each.need()))
        .toList();
  }

  /** Whether some of these points may be stored only as rollups. */
  boolean mayMeetRollups(List<ReadTask.Filter> filters) {
    return filters.stream()
        .anyMatch(
            each ->
                each.minNanos() < rolledUp.latestNanos()
                    && !rolledUp.within(each.compile()).isEmpty());
  }

  /** Notes that the read waits for its turn at this gateway. */
  void noteQueued() {
    progress.onWorking(true, 0, nowNanos());
  }

  long nowNanos() {
    return context.loop().nowNanos();
  }

  long nowMillis() {
    return context.loop().wallMillis();
  }

  /**
   * An unbounded read has a deadline only if it asks for one. The default deadline does not count
   * time in a queue, up to the longest that may be asked for.
   */
  void startDeadline(ScheduledExecutorService timers, boolean unbounded) {
    Optional<Long> asked = parameters.durationMillis("timeout");
    if (unbounded && asked.isEmpty()) {
      return;
    }
    long millis =
        Math.min(
            unbounded ? Long.MAX_VALUE : TIMEOUT_MAX_MILLIS, asked.orElse(TIMEOUT_DEFAULT_MILLIS));
    stopAfter(timers, millis, 0, asked.isPresent() ? millis : TIMEOUT_MAX_MILLIS);
  }

  private void stopAfter(
      ScheduledExecutorService timers, long millis, long elapsedMillis, long maxMillis) {
    long allowed = Math.min(maxMillis, millis + progress.queuedNanos() / 1_000_000);
    if (elapsedMillis >= allowed) {
      stop(
          QueryException.Kind.TIMEOUT,
          "the query took more than "
              + allowed
              + " ms"
              + (progress.isQueued(nowNanos())
                  ? ", and was still queued behind other queries"
                  : ""));
    } else if (!budget.isStopped()) {
      deadline =
          timers.schedule(
              () -> stopAfter(timers, millis, allowed, maxMillis),
              allowed - elapsedMillis,
              TimeUnit.MILLISECONDS);
    }
  }

  /** The real reason for a failure, which a stopped budget can only call a cancellation. */
  QueryException explain(QueryException failure) {
    return Objects.requireNonNullElse(stopCause, failure);
  }

  /** The whole answer to a task. */
  List<Slice> fetch(ReadTask task) throws IOException {
    return fetchAsItIs(replicas.translate(task));
  }

  /** Adds warnings, for a format that has no place for them. Call it before any is sent. */
  void warnInHeader(List<String> more) {
    if (warnings.addAll(more)) {
      setWarnings.accept(List.copyOf(warnings));
    }
  }

  boolean hasWarned(String warning) {
    return warnings.contains(warning);
  }

  ReplicaFilters replicas() {
    return replicas;
  }

  /** The same, for a task whose conditions already say whether they are on the replica. */
  List<Slice> fetchAsItIs(ReadTask task) throws IOException {
    List<Slice> chunks = new ArrayList<>();
    run(requestFor(task), chunks::add);
    return chunks;
  }

  /**
   * Runs a task on the storage nodes. It returns only if every region was read. Once a handler has
   * stopped one task, no other may follow. The task's conditions must already say whether they are
   * on the replica.
   */
  void stream(ReadTask task, ChunkHandler handler) throws IOException {
    if (task instanceof ReadTask.StreamPoints points
        && !points.withRollups()
        && mayMeetRollups(task.filters())) {
      warnInHeader(List.of(rolledUp.warningForPoints()));
    }
    run(requestFor(task), handler);
  }

  /** The same, but it gives no warning, and another task may follow one that was stopped. */
  void search(ReadTask task, ChunkHandler handler) throws IOException {
    search(requestFor(task), handler);
  }

  private void search(ReadRequest request, ChunkHandler handler) throws IOException {
    try (QueryBudget memory = budget.newPart()) {
      begin(request, false, memory);
      receive(true, handler);
      // This comes behind all that the read has left in the queue.
      context.loop().post(() -> events.add(new StartOver()));
      for (Event left = nextEvent(); !(left instanceof StartOver); left = nextEvent()) {
        if (left instanceof Failure(QueryException cause)) {
          throw cause;
        }
      }
    }
  }

  /** The same for a query's task, which is otherwise answered whole. */
  void streamOutputs(ReadTask task, ChunkHandler handler) throws IOException {
    run(requestFor(replicas.translate(task)).streamed(), handler);
  }

  /**
   * Gathers a task's chunks as they come. The client has been sent nothing meanwhile, so the read
   * starts over if it loses a storage node in the middle of a region.
   */
  <T> T gather(ReadTask task, Start<T> start, Gatherer<T> gatherer) throws IOException {
    begin(requestFor(replicas.translate(task)).streamed(), true);
    while (true) {
      QueryBudget memory = budget.newPart();
      T gathered = start.empty(memory);
      if (receive(true, chunk -> gatherer.add(gathered, chunk))) {
        return gathered;
      }
      memory.close();
    }
  }

  /** Rollups are made of what showed, so they cannot tell what a lower revision had. */
  private void refuseRevisionsOfRollups(ReadTask task) throws IOException {
    if (parameters.maxRevision().isPresent() && selectsRolledUp(task.filters())) {
      throw QueryException.execution(
          ("points before %s may be rolled up, and rollups keep only what showed: start later, or"
                  + " leave out max_revision")
              .formatted(Instant.EPOCH.plusNanos(rolledUp.latestNanos())));
    }
  }

  /** A rule by a label may take any selector's series, so this looks for one that it does take. */
  private boolean selectsRolledUp(List<ReadTask.Filter> filters) throws IOException {
    var found = new AtomicBoolean();
    for (ReadTask.Filter filter : new LinkedHashSet<>(filters)) {
      if (!found.get() && mayMeetRollups(List.of(filter))) {
        long min = filter.minNanos();
        long max = Math.min(filter.maxNanos(), rolledUp.latestNanos());
        var old = new ReadTask.Filter(filter.conditions(), min, max, Selection.Need.LABELS);
        search(
            unchecked(new ReadTask.ListSeries(throughBuckets(List.of(old)))),
            chunk -> {
              for (Labels labels : Chunks.readLabels(chunk)) {
                var key =
                    new SeriesKey().set(labels.metric(), labels.key(), 0, labels.key().length);
                found.compareAndSet(false, rolledUp.timesOf(key).overlaps(min, max));
              }
              return !found.get();
            });
      }
    }
    return found.get();
  }

  private ReadRequest requestFor(ReadTask task) throws IOException {
    refuseRevisionsOfRollups(task);
    return unchecked(task);
  }

  private ReadRequest unchecked(ReadTask task) {
    ReadRequest usual = ReadRequest.of(task, context.cluster(), parameters.fromFollowers());
    return limits.applyTo(parameters.allowsCache() ? usual : usual.withoutCache());
  }

  private void run(ReadRequest request, ChunkHandler handler) throws IOException {
    begin(request, false);
    receive(request.streaming(), handler);
  }

  private void begin(ReadRequest request, boolean canStartOver) {
    begin(request, canStartOver, budget);
  }

  private void begin(ReadRequest request, boolean canStartOver, QueryBudget memory) {
    memory.reserve(request.task().length());
    reading = true;
    context.loop().post(() -> read = reader.start(request, memory, listener(canStartOver)));
  }

  /** Returns false if the read starts over. */
  private boolean receive(boolean streaming, ChunkHandler handler) throws IOException {
    for (Event event = nextEvent(); ; ) {
      switch (event) {
        case Ahead ahead -> event = ahead.outcome.join();
        case SetAside(Supplier<Slice> kept) -> {
          Slice bytes = surplus.takeBack(kept);
          budget.reserve(bytes.length());
          event = new Chunk(bytes);
        }
        case Chunk(Slice bytes) -> {
          if (!handler.accept(bytes)) {
            cancelRead();
            return true;
          }
          if (streaming) {
            context.loop().post(() -> Objects.requireNonNull(read).consumed(bytes));
          }
          event = nextEvent();
        }
        case StartOver _ -> {
          return false;
        }
        case Complete _ -> {
          reading = false;
          return true;
        }
        case Failure(QueryException cause) -> throw cause;
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (deadline != null) {
      deadline.cancel(false);
    }
    if (reading) {
      cancelRead();
    }
    budget.close();
    surplus.close();
  }

  private void cancelRead() {
    reading = false;
    context.loop().post(() -> Objects.requireNonNull(read).cancel());
  }

  /** Ends the read with this error. For any thread. */
  void stop(QueryException.Kind kind, String reason) {
    QueryException cause = explain(new QueryException(kind, reason));
    stopCause = cause;
    budget.cancel();
    events.add(new Failure(cause));
  }

  private Event nextEvent() {
    try {
      return events.take();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return new Failure(
          new QueryException(QueryException.Kind.CANCELLED, "the gateway is stopping"));
    }
  }

  /** A chunk that finds no room stays in memory, and the read goes on at its client's pace. */
  private Event setAside(Slice chunk, Read of) {
    Optional<Supplier<Slice>> kept = surplus.setAside(chunk);
    if (kept.isEmpty()) {
      return new Chunk(chunk);
    }
    context.loop().post(() -> of.setAside(chunk.length()));
    return new SetAside(kept.get());
  }

  private ReadListener listener(boolean canStartOver) {
    return new ReadListener() {
      @Override
      public boolean onChunk(Slice chunk) {
        events.add(new Chunk(chunk));
        return false;
      }

      @Override
      public boolean onSurplus(Slice chunk) {
        Read of = Objects.requireNonNull(read);
        // The request's own thread may be waiting for its client.
        events.add(
            new Ahead(
                CompletableFuture.supplyAsync(
                    () -> setAside(chunk, of), Thread::startVirtualThread)));
        return false;
      }

      @Override
      public boolean canStartOver() {
        return canStartOver;
      }

      @Override
      public void onStartOver() {
        events.add(new StartOver());
      }

      @Override
      public void onWorking(boolean queued, long scanNanos) {
        progress.onWorking(queued, scanNanos, nowNanos());
      }

      @Override
      public void onCost(ReadCost cost) {
        progress.onCost(cost);
      }

      @Override
      public void onComplete() {
        events.add(new Complete());
      }

      @Override
      public void onFailure(QueryException failure) {
        events.add(new Failure(failure));
      }
    };
  }
}
