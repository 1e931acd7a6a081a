package io.skerry.query.node;

import io.skerry.base.env.Loop;
import io.skerry.base.env.StoreNeed;
import io.skerry.promql.model.QueryBudget;
import io.skerry.query.protocol.FairQueue;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadClient.Rank;
import io.skerry.series.SeriesSnapshot.Prefetch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs scans' {@link Prefetch} jobs many at a time. Scans take turns by rank, and after a failover
 * dashboards have none until the node has what rules need. Used on the loop.
 */
final class Prefetcher {
  private static final Logger LOG = LoggerFactory.getLogger(Prefetcher.class);
  private static final int PLACES = 64;

  /**
   * A whole file takes a place for each so many bytes. So after a failover the fetches wait here,
   * where rules go first, and not in the store.
   */
  private static final int WHOLE_BYTES_PER_PLACE = 256 << 10;

  /** The same for a part of a file, which bounds the heap that fetches take. */
  private static final int RANGE_BYTES_PER_PLACE = 1 << 20;

  /** Beyond this, a scan would push out what it has fetched before it has read it. */
  private static final double CACHE_SHARE_MAX = 0.5;

  private static final Duration RECOVERY_POLL = Duration.ofMillis(50);

  /** One scan's jobs. */
  private static final class Batch {
    final ReadClient client;
    final Iterator<Supplier<List<Prefetch>>> regions;
    final QueryBudget budget;
    final Runnable onDone;
    final Deque<Prefetch> waiting = new ArrayDeque<>();

    /** The jobs that run, and one for those that are yet to start. */
    int unfinished = 1;

    double cacheShare;
    boolean queued = true;

    Batch(
        ReadClient client,
        List<Supplier<List<Prefetch>>> regions,
        QueryBudget budget,
        Runnable onDone) {
      this.client = client;
      this.regions = regions.iterator();
      this.budget = budget;
      this.onDone = onDone;
    }

    boolean hasNext() {
      if (budget.isStopped() || cacheShare > CACHE_SHARE_MAX) {
        return false;
      }
      while (waiting.isEmpty() && regions.hasNext()) {
        waiting.addAll(regions.next().get());
      }
      return !waiting.isEmpty();
    }

    void finishOne() {
      if (--unfinished == 0) {
        onDone.run();
      }
    }
  }

  private final Loop loop;
  private final FairQueue<Batch> batches = new FairQueue<>();

  /** The whole files that are being fetched, and the scans that wait for each. */
  private final Map<Prefetch, List<Batch>> wholeFiles = new HashMap<>();

  private final BooleanSupplier recovering;
  private boolean polling;
  private int placesTaken;
  private long silentSinceNanos;

  Prefetcher(Loop loop, BooleanSupplier recovering) {
    this.recovering = recovering;
    this.loop = loop;
  }

  /**
   * Ends early once the budget is stopped. Failures are left for the scan itself to meet.
   *
   * @param regions each is asked for its jobs when its turn comes
   */
  void start(
      ReadClient client,
      List<Supplier<List<Prefetch>>> regions,
      QueryBudget budget,
      Runnable onDone) {
    batches.addLast(client, new Batch(client, regions, budget, onDone));
    fill();
  }

  /** For how long jobs have run and none has ended. */
  long silentNanos() {
    return placesTaken == 0 ? 0 : loop.nowNanos() - silentSinceNanos;
  }

  private void fill() {
    while (placesTaken < PLACES && !batches.isEmpty()) {
      Batch batch;
      if (!recovering.getAsBoolean()) {
        batch = batches.removeNext();
      } else if (batches.hasAnyFrom(Rank.RULE)) {
        batch = batches.removeNext(batches.size(Rank.HIGH) > 0 ? Rank.HIGH : Rank.RULE);
      } else {
        fillLater();
        return;
      }
      if (batch.hasNext()) {
        batches.addLast(batch.client, batch);
        run(batch, batch.waiting.remove());
      } else {
        batch.queued = false;
        batch.finishOne();
      }
    }
  }

  private void fillLater() {
    if (!polling) {
      polling = true;
      loop.after(
          RECOVERY_POLL,
          () -> {
            polling = false;
            fill();
          });
    }
  }

  private void run(Batch batch, Prefetch job) {
    batch.cacheShare += job.cacheShare();
    batch.unfinished++;
    if (job.wholeBytes() > 0) {
      List<Batch> waiting = wholeFiles.computeIfAbsent(job, _ -> new ArrayList<>());
      waiting.add(batch);
      if (waiting.size() > 1) {
        return;
      }
    }
    if (placesTaken == 0) {
      silentSinceNanos = loop.nowNanos();
    }
    placesTaken += placesOf(batch, job);
    StoreNeed need = batch.client.rank().isUrgent() ? StoreNeed.READ : StoreNeed.PANEL;
    loop.offload(
        Loop.Pool.FETCH,
        need.of(
            () -> {
              try (QueryBudget part = batch.budget.newPart()) {
                return job.run(part);
              }
            }),
        more -> {
          if (batch.waiting.addAll(more) && !batch.queued) {
            batch.unfinished++;
            batch.queued = true;
            batches.addLast(batch.client, batch);
          }
          onEnd(batch, job);
        },
        failure -> {
          LOG.debug("Cannot read ahead", failure);
          onEnd(batch, job);
        });
  }

  /** A dashboard's files count double, which leaves more of the store to other nodes' rules. */
  private static int placesOf(Batch batch, Prefetch job) {
    int weight = batch.client.rank().isUrgent() ? 1 : 2;
    return 1
        + (int) (weight * job.wholeBytes() / WHOLE_BYTES_PER_PLACE)
        + (int) (job.rangeBytes() / RANGE_BYTES_PER_PLACE);
  }

  private void onEnd(Batch batch, Prefetch job) {
    placesTaken -= placesOf(batch, job);
    silentSinceNanos = loop.nowNanos();
    if (job.wholeBytes() > 0) {
      Objects.requireNonNull(wholeFiles.remove(job)).forEach(Batch::finishOne);
    } else {
      batch.finishOne();
    }
    fill();
  }
}
