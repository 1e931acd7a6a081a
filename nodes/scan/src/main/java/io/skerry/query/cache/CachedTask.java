package io.skerry.query.cache;

import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.pipeline.StepRange;
import io.skerry.query.ReadSettings;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.ChangeLog;
import io.skerry.series.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One scan's use of the cache: what its {@link CachedRegion regions} share. Thread-safe. */
public final class CachedTask {
  private static final int PLANS_MAX = 8;

  /**
   * A plan has a copy of an output's fragments for each range of its missing steps. Beyond the one
   * copy that every task needs, it may take about this much.
   */
  private static final long PLAN_BYTES = 512 << 10;

  /**
   * A fragment that yields something.
   *
   * @param agreements whether each earlier question that it has met computes the same
   * @param askedLately whether the node has met its shape before, though it may have kept nothing
   */
  record Output(
      Formula formula, Question question, boolean askedLately, Map<Question, Boolean> agreements) {}

  /**
   * The smaller task that computes some missing steps.
   *
   * @param fragments the one that yields each missing range, in their order
   */
  record Plan(List<Pipeline> pipelines, List<Selection> selections, List<Integer> fragments) {}

  final ResultCache cache;
  private final List<Selection> selections;
  final int bytesPerPointMax;
  final List<Output> outputs = new ArrayList<>();

  /** The most that one region's results may take and be cached, since a worker holds them whole. */
  private final long regionBytesMax;

  private final long steps;

  /** Into how many ranges an output's missing steps may fall. */
  final int rangesMax;

  /** A task too large for the cache keeps its first regions, instead of pushing them out. */
  private final AtomicLong roomBytes;

  private final Map<List<List<StepRange>>, Plan> plans = new ConcurrentHashMap<>();

  private final AtomicLong hitSteps = new AtomicLong();
  private final AtomicLong missedSteps = new AtomicLong();

  /** The selections are the task's own, which are costly to compile. */
  public CachedTask(
      ResultCache cache,
      ReadTask.Evaluate task,
      List<Selection> selections,
      ReadSettings settings) {
    this.cache = cache;
    bytesPerPointMax = settings.cachedBytesPerPoint();
    this.selections = selections;
    roomBytes = new AtomicLong(cache.capacityBytes / 2);
    regionBytesMax = settings.memoryBytes() / 8 / Math.max(4, settings.parallelism());
    for (int fragment = 0; fragment < task.pipelines().size(); fragment++) {
      var formula = new Formula(task, fragment);
      if (!(formula.pipeline().output() instanceof Pipeline.KeptAsPartner)) {
        var question = new Question(formula);
        boolean askedLately = cache.noteAsked(question.shape);
        outputs.add(new Output(formula, question, askedLately, new ConcurrentHashMap<>()));
      }
    }
    steps = outputs.stream().mapToLong(output -> output.question.times.count()).sum();
    long copyBytes = outputs.stream().mapToLong(output -> output.question.heapBytes).sum();
    rangesMax = (int) Math.max(1, PLAN_BYTES / Math.max(1, copyBytes));
  }

  /** What a scan would now read of a region: the selections of the steps that the cache lacks. */
  public List<Selection> selectionsFor(int region, ChangeLog.Version version) {
    List<List<StepRange>> missing = new ArrayList<>();
    outputs.forEach(output -> missing.add(MissingSteps.of(this, output, region, version).ranges()));
    return planFor(missing).selections();
  }

  /** Takes each output's missing steps. Most regions lack the same, so some plans are kept. */
  Plan planFor(List<List<StepRange>> missing) {
    Plan known = plans.get(missing);
    if (known != null) {
      return known;
    }
    var cuts = new Formula.Cuts();
    List<Integer> fragments = new ArrayList<>();
    for (int output = 0; output < missing.size(); output++) {
      for (StepRange range : missing.get(output)) {
        fragments.add(cuts.add(outputs.get(output).formula, range));
      }
    }
    List<Selection> narrowed = new ArrayList<>();
    for (ReadTask.Filter filter : cuts.filters()) {
      Selection whole = selections.get(cuts.origins().get(narrowed.size()));
      Pipeline pipeline = cuts.pipelines().get(narrowed.size());
      narrowed.add(pipeline.reading(whole.between(filter.minNanos(), filter.maxNanos())));
    }
    var plan = new Plan(cuts.pipelines(), narrowed, fragments);
    if (plans.size() >= Math.min(PLANS_MAX, rangesMax)) {
      plans.clear();
    }
    plans.put(missing, plan);
    return plan;
  }

  /** Once for each region that is finished, like {@link #missedSteps}. */
  public long hitSteps() {
    return hitSteps.get();
  }

  public long missedSteps() {
    return missedSteps.get();
  }

  void countSteps(int hit, int missed) {
    hitSteps.addAndGet(hit);
    missedSteps.addAndGet(missed);
    cache.hitSteps.add(hit);
    cache.missedSteps.add(missed);
  }

  /** One output's share of what a region may take. */
  long bytesMax(Question question) {
    return regionBytesMax * question.times.count() / steps;
  }

  @Nullable Entry find(int region, Output output) {
    Entry entry = cache.find(region, output.question);
    return entry != null
            && output.agreements.computeIfAbsent(entry.question, output.question::agreesWith)
        ? entry
        : null;
  }

  void add(Entry entry, boolean wasAskedBefore) {
    if (roomBytes.addAndGet(-entry.heapBytes) >= 0) {
      cache.add(entry, wasAskedBefore);
    }
  }
}
