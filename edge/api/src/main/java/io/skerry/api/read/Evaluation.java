package io.skerry.api.read;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.Query;
import io.skerry.promql.model.Notes;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.model.TypeLabels;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.plan.Lookbacks;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers one PromQL query. If the storage nodes' outputs do not fit its memory, it reads them
 * again into a {@link Spool}, and works through that a part at a time. Either way the answer comes
 * from one read.
 */
final class Evaluation implements AutoCloseable {
  /** How many slices a range is cut into if it does not fit. Each selects its series anew. */
  private static final int SLICES = 16;

  static final String RARE_POLLS =
      "an HA pair's samples are further apart than the declared interval, so each poll may count"
          + " twice: declare the longest interval with 'skerry replica-label --interval'."
          + " Rollups that were made before that stay as they are";

  /**
   * Valid until the evaluation is closed.
   *
   * @param more further series of an instant vector. Each list is let go before the next is made
   */
  record Answer(Result result, Notes notes, Iterator<List<Result.Series>> more) {}

  private final Request request;
  private final QueryBudget budget;
  private final QueryTimes times;
  private final QueryMemory disk;
  private final String text;
  private final Lookbacks lookbacks;
  private final int leastSlices;
  private PushDown pushDown;
  private @Nullable Spool spool;

  Evaluation(Request request, QueryTimes times, QueryMemory disk) {
    this(request, times, disk, 1);
  }

  /** Each slice may have as many steps as a whole query otherwise may. */
  Evaluation(Request request, QueryTimes times, QueryMemory disk, int leastSlices) {
    this.leastSlices = leastSlices;
    this.request = request;
    this.times = times;
    this.disk = disk;
    budget = request.budget();
    pushDown = request.pushDown();
    Parameters parameters = request.parameters();
    text = parameters.text("query").orElseThrow(() -> Parameters.missing("query"));
    lookbacks =
        parameters
            .durationMillisUnlessZero("lookback_delta")
            .or(() -> parameters.durationMillisUnlessZero("max_lookback"))
            .map(Lookbacks::of)
            .orElse(request.lookbacks());
  }

  /** May be called again after a failure. */
  Answer run() throws IOException {
    Answer answer = byAnyPlan();
    if (request.progress().cost().metRarePolls()) {
      answer.notes.warn(RARE_POLLS);
    }
    return answer;
  }

  private Answer byAnyPlan() throws IOException {
    try {
      return evaluate();
    } catch (QueryException failure) {
      avoidOrThrow(failure);
      budget.release(budget.reservedBytes());
      return evaluate();
    }
  }

  /** Changes later plans, if another plan would not meet this failure. */
  void avoidOrThrow(QueryException failure) {
    if (!pushDown.joinsByKey() || !TypeLabels.stopped(failure)) {
      throw failure;
    }
    avoidJoinsByKey();
  }

  void avoidJoinsByKey() {
    pushDown = pushDown.withoutJoinsByKey();
  }

  /** For a caller that reads the outputs itself. */
  Query plan(QueryBudget memory) {
    return plan(pushDown, 1, memory);
  }

  private Answer evaluate() throws IOException {
    Query query = plan(pushDown, 1);
    ReadTask task = taskOf(query);
    if (SeriesStoredTwice.mayBeIn(task, request)) {
      Query bare = plan(pushDown.disabled(), 1);
      return whole(
          bare,
          decode(request.fetch(taskOf(bare)), bare).stream()
              .map(output -> SeriesStoredTwice.joined(output, request.replicas().label()))
              .toList());
    }
    try {
      return whole(query, decode(request.fetch(task), query));
    } catch (QueryException failure) {

      if (!budget.takeOutgrown()) {
        throw failure;
      }
      budget.release(budget.reservedBytes());
      if (times.isInstant() && !query.passesAnyThrough()) {
        throw failure;
      } else if (times.isInstant()) {
        return inPieces();
      }
      return query.passesAnyThrough() && query.sliceCount() == 1 ? asItComes() : inSlices();
    }
  }

  private static Answer whole(Query query, List<List<Partial>> outputs) {
    return new Answer(query.finish(outputs), query.notes(), Collections.emptyIterator());
  }

  private Answer inSlices() throws IOException {
    Query query = plan(pushDown, SLICES);
    Spool bySlice = readIntoSpool(query, query::sliceOf);
    Result result = query.finishInSlices(slice -> load(bySlice.read(slice), query, budget));
    return new Answer(result, query.notes(), Collections.emptyIterator());
  }

  private Answer inPieces() throws IOException {
    Query query = plan(pushDown, 1);
    Spool entries = readIntoSpool(query, fragment -> query.passesThrough(fragment) ? 1 : 0);
    Result others = query.finish(load(entries.read(0), query, budget));
    long keptBytes = budget.reservedBytes();
    return new Answer(
        others,
        query.notes(),
        entries
            .read(1)
            .map(
                piece -> {
                  budget.release(budget.reservedBytes() - keptBytes);
                  return query.finishPassed(load(Stream.of(piece), query, budget));
                })
            .iterator());
  }

  /**
   * A partial has a place for every step, and the answer only for those with a value. So each is
   * finished as it arrives, and an answer that is itself too large is refused once that shows. What
   * is left for the gateway to compute may not fit either, and then takes slices.
   */
  private Answer asItComes() throws IOException {
    record Gathered(List<Result.Series> series, Spool others, QueryBudget memory) {}
    QueryBudget scratch = budget.newPart();
    Query query = plan(pushDown, 1, scratch);
    Gathered all =
        request.gather(
            taskOf(query),
            memory -> new Gathered(new ArrayList<>(), newSpool(), memory),
            (into, chunk) -> {
              for (Result.Series series :
                  finishPassed(chunk, query, scratch, entry -> into.others.add(0, entry))) {
                into.memory.reserve(series.heapBytes());
                into.series.add(series);
              }
              return true;
            });
    Result others;
    try {
      others = query.finish(load(all.others.read(0), query, budget));
    } catch (QueryException failure) {
      if (!budget.takeOutgrown()) {
        throw failure;
      }
      all.series.clear();
      budget.release(budget.reservedBytes());
      return inSlices();
    }
    all.series.addAll(((Result.Matrix) others).series());
    all.series.sort(Comparator.comparing(Result.Series::labels));
    var whole = new Result.Matrix(Result.Series.joinPieces(all.series));
    return new Answer(whole, query.notes(), Collections.emptyIterator());
  }

  /**
   * The series that a chunk passes through, which are not charged.
   *
   * @param scratch the memory with which the query was planned
   * @param others takes the chunk's other entries
   */
  static List<Result.Series> finishPassed(
      Slice chunk, Query query, QueryBudget scratch, Consumer<Slice> others) {
    int fragments = query.fragments().size();
    long planBytes = scratch.reservedBytes();
    var passed = new ByteWriter();
    Chunks.forEachPartial(
        chunk,
        (entry, fragment) -> {
          if (query.passesThrough(fragment % fragments)) {
            passed.write(entry);
          } else {
            others.accept(entry);
          }
        });
    List<Result.Series> series =
        query.finishPassed(load(Stream.of(passed.slice()), query, scratch));
    scratch.release(scratch.reservedBytes() - planBytes);
    return series;
  }

  private Spool readIntoSpool(Query query, IntUnaryOperator binOf) throws IOException {
    int fragments = query.fragments().size();
    return request.gather(
        taskOf(query),
        _ -> newSpool(),
        (into, chunk) -> {
          Chunks.forEachPartial(
              chunk, (entry, fragment) -> into.add(binOf.applyAsInt(fragment % fragments), entry));
          return true;
        });
  }

  private Spool newSpool() throws IOException {
    close();
    spool = new Spool(disk.newBudget());
    return spool;
  }

  static List<List<Partial>> load(Stream<Slice> spooled, Query query, QueryBudget memory) {
    List<Slice> chunks = new ArrayList<>();
    spooled.forEach(
        chunk -> {
          memory.reserve(chunk.length());
          chunks.add(chunk);
        });
    return Chunks.readPartials(chunks, query.fragments().size(), memory);
  }

  private List<List<Partial>> decode(List<Slice> chunks, Query query) {
    return Chunks.readPartials(chunks, query.fragments().size(), budget);
  }

  private Query plan(PushDown allowed, int slices) {
    return plan(allowed, slices, budget);
  }

  private Query plan(PushDown allowed, int slices, QueryBudget memory) {
    Query query =
        Query.planInSlices(text, times, lookbacks, allowed, Math.max(slices, leastSlices), memory);
    for (Fragment fragment : query.fragments()) {
      Selection read = fragment.selection();
      request.gaps().warningFor(read.minNanos(), read.maxNanos()).ifPresent(query.notes()::warn);
      RollupWarnings.of(fragment, request.rolledUp(), request.replicas().label())
          .forEach(query.notes()::warn);
    }
    return query;
  }

  ReadTask taskOf(Query query) {
    return taskOf(query.fragments());
  }

  ReadTask taskOf(List<Fragment> fragments) {
    return request.parameters().scope().narrow(ReadTask.Evaluate.of(fragments), request.replicas());
  }

  @Override
  public void close() throws IOException {
    if (spool != null) {
      spool.close();
    }
  }
}
