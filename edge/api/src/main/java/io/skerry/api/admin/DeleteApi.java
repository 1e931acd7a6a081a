package io.skerry.api.admin;

import io.skerry.api.read.PointCount;
import io.skerry.api.read.PointSelection;
import io.skerry.api.read.ReadApi;
import io.skerry.api.read.StoredPoints;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Splits;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Feature;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.promql.model.QueryException;
import io.skerry.query.protocol.CandidateRegions;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.Labels;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.AuditSearch;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The requests that delete points, and the listing of deletes.
 *
 * @param settings gives those in force, or throws
 * @param controller sends a request to the controller, and answers with its reply
 */
record DeleteApi(
    NodeContext context,
    Supplier<ClusterSettings> settings,
    ReadApi reads,
    BiConsumer<AdminRequest, HttpExchange> controller) {

  /**
   * One delete.
   *
   * @param state {@code applying}, {@code hidden}, {@code purging} or {@code purged}
   * @param expired whether retention made it, of the points that were past their grace
   * @param regionsLeft those that have yet to apply it or, once all have, to purge it
   * @param purgeBy when its purge starts at the latest, while it waits for that
   * @param waitingFor what its purge waits for
   */
  record View(
      long id,
      String state,
      List<String> match,
      boolean expired,
      @Nullable String start,
      @Nullable String end,
      String requestedAt,
      @Nullable String purgeBy,
      int regionsLeft,
      @Nullable String waitingFor) {}

  void prometheus(HttpExchange exchange) {
    List<ReadTask.Filter> filters = selection(exchange);
    if (RemovalParameters.isDryRun(exchange)) {
      dryRun(exchange);
      return;
    }
    var rollups = new ReplicaRollups(filters, settings.get());
    var cuts = new BucketCuts(filters, settings.get());
    var spellings = new SecondSpellings(filters);
    if (isDoubtful(filters)
        || rollups.needsValues()
        || cuts.arePossible()
        || spellings.arePossible()) {
      inspect(
          exchange,
          false,
          points -> {
            spellings.refuseIfAny(points);
            check(filters, points);
            controller.accept(request(filters, List.of(), 0, exchange), exchange);
          });
    } else {
      refuseFormerReplicaLabels(filters);
      rollups
          .objection()
          .ifPresent(
              text -> {
                throw new HttpException(400, text);
              });
      controller.accept(request(filters, List.of(), 0, exchange), exchange);
    }
  }

  /**
   * Answers a delete that the controller refuses as a repeat. It may be a client's retry or a
   * proxy's late copy, so it succeeds only if there is nothing to take.
   */
  void answerRepeat(AdminRequest.Delete repeat, String refusal, HttpExchange exchange) {
    Deletion asked = repeat.deletion();
    List<ReadTask.Filter> filters =
        asked.selectors().stream()
            .map(each -> each.compile().between(asked.minNanos(), asked.maxNanos()))
            .map(ReadTask.Filter::of)
            .toList();
    inspect(
        exchange,
        false,
        points -> {
          if (isStillEmpty(filters, points)) {
            controller.accept(new AdminRequest.AuditDelete(repeat), exchange);
          } else {
            exchange.fail(409, refusal);
          }
        });
  }

  private static boolean isStillEmpty(List<ReadTask.Filter> filters, StoredPoints points)
      throws IOException {
    try {
      return points.storedValues(filters, Labels.METRIC_NAME, 1).isEmpty();
    } catch (QueryException failure) {
      throw new QueryException(
          failure.kind(),
          ("this delete has run before and has taken effect, but it is unknown whether points have"
                  + " been written since: %s. With a new request_id it runs again, and takes those")
              .formatted(failure.getMessage()));
    }
  }

  /**
   * A look may need the store, or the lease on the settings. Their absence passes, so it is no 400.
   */
  private void inspect(HttpExchange exchange, boolean export, ReadApi.Inspection look) {
    reads.inspect(
        exchange,
        export,
        points -> {
          try {
            look.run(points);
          } catch (IOException failure) {
            exchange.fail(503, "nothing was deleted: " + failure.getMessage());
          } catch (HttpException refusal) {
            if (refusal.status() != 503) {
              throw refusal;
            }
            exchange.fail(503, String.valueOf(refusal.getMessage()));
          }
        });
  }

  private boolean isDoubtful(List<ReadTask.Filter> filters) {
    return filters.stream()
        .anyMatch(each -> !ReplicaLabelRules.doubtful(each, settings.get()).isEmpty());
  }

  private void check(List<ReadTask.Filter> filters, StoredPoints points) throws IOException {
    refuseFormerReplicaLabels(filters);
    new ReplicaRollups(filters, settings.get())
        .objection(points)
        .ifPresent(
            text -> {
              throw QueryException.badRequest(text);
            });
    if (isDoubtful(filters)
        && !Feature.NOTED_REPLICA_LABELS.isInDataOf(new LevelStore(context.store()).firstLevel())) {
      for (ReadTask.Filter filter : filters) {
        Optional<String> objection =
            ReplicaLabelRules.objectionByCopies(filter, settings.get(), points);
        if (objection.isPresent()) {
          throw QueryException.badRequest(objection.get());
        }
      }
    }
    new BucketCuts(filters, settings.get()).refuseIfAny(points);
  }

  /** A dry run under a path of its own, which can never delete. */
  void dryRun(HttpExchange exchange) {
    List<ReadTask.Filter> filters = selection(exchange);
    inspect(
        exchange,
        true,
        points -> {
          new SecondSpellings(filters).refuseIfAny(points);
          count(filters, points, exchange);
        });
  }

  void influx(HttpExchange exchange) {
    InfluxDelete delete = InfluxDelete.of(exchange);
    boolean dryRun = RemovalParameters.isDryRun(exchange);
    inspect(
        exchange,
        dryRun,
        points -> {
          List<ReadTask.Filter> filters = delete.resolve(points);
          if (dryRun) {
            count(filters, points, exchange);
            return;
          }
          check(filters, points);
          List<ReadTask.Filter> doubtful = delete.doubtful();
          if (filters.isEmpty() && doubtful.isEmpty()) {
            exchange.respond(204);
            return;
          }
          var request = request(filters, doubtful, delete.predicate().spelling(), exchange);
          controller.accept(
              filters.isEmpty() ? new AdminRequest.AuditDelete(request) : request, exchange);
        });
  }

  private static List<ReadTask.Filter> selection(HttpExchange exchange) {
    RemovalParameters.takeOnly(
        exchange,
        "match[]",
        "match",
        "start",
        "end",
        "precision",
        "extra_label",
        "extra_filters[]",
        "extra_filters",
        "request_id",
        "dry_run",
        "timeout");
    RemovalParameters.refuseEmpty(exchange, "start", "end");
    try {
      return PointSelection.of(exchange);
    } catch (QueryException bad) {
      throw new HttpException(400, String.valueOf(bad.getMessage()));
    }
  }

  private void count(List<ReadTask.Filter> filters, StoredPoints points, HttpExchange exchange)
      throws IOException {
    new BucketCuts(filters, settings.get()).refuseIfAny(points);
    AdminApi.respond(
        exchange, filters.isEmpty() ? PointCount.NONE : points.count(filters, _ -> true));
  }

  private void refuseFormerReplicaLabels(List<ReadTask.Filter> filters) {
    for (ReadTask.Filter filter : filters) {
      Optional<String> objection =
          ReplicaLabelRules.objectionTo("delete", filter.compile(), settings.get());
      if (objection.isPresent()) {
        throw new HttpException(400, objection.get());
      }
    }
  }

  /** There is at least one filter, of either kind. */
  private AdminRequest.Delete request(
      List<ReadTask.Filter> asked,
      List<ReadTask.Filter> doubtful,
      int spelling,
      HttpExchange exchange) {
    ClusterSettings inForce = settings.get();
    ReplicaFilters replicas = ReplicaFilters.of(inForce);
    List<ReadTask.Filter> all =
        replicas.each(Stream.concat(asked.stream(), doubtful.stream()).toList());
    List<Selector> selectors =
        all.stream().map(filter -> Selector.of(filter.compile().matchers())).toList();
    Deletion deletion =
        new Deletion(
            selectors.subList(0, asked.size()),
            all.getFirst().minNanos(),
            all.getFirst().maxNanos());
    if (deletion.characters() > Deletion.CHARACTERS_MAX) {
      throw new HttpException(
          400, "the selectors are over " + Deletion.CHARACTERS_MAX + " characters");
    }
    // The limits on deletes count only their selectors, so the partitions must not outgrow those.
    long partitionsMax = inForce.has(Splits.SETTING) ? deletion.characters() / 2 : 0;
    return new AdminRequest.Delete(
        deletion.takingWholeBuckets(true).ofSpelling(spelling),
        CandidateRegions.reachOf(all, context.cluster(), partitionsMax),
        requestKey(deletion, exchange),
        selectors.subList(asked.size(), all.size()),
        follows(exchange),
        Objects.requireNonNullElse(exchange.caller().db(), ""));
  }

  /** An id that is used again for other points names another delete. */
  private long requestKey(Deletion deletion, HttpExchange exchange) {
    RemovalParameters.refuseEmpty(exchange, "request_id");
    String id = exchange.parameter("request_id");
    return id == null ? 0 : deletion.requestKey(id);
  }

  private static long follows(HttpExchange exchange) {
    String id = Objects.requireNonNullElse(exchange.parameter("request_id"), "");
    var form = AdminRequest.Delete.FOLLOWS.matcher(id);
    return form.matches() ? Long.parseLong(form.group(1)) : 0;
  }

  /** Answers with the deletes, newest first, that are confined to the caller's db. May block. */
  static void list(AdminReply.DeleteList listing, AuditApi audit, HttpExchange exchange) {
    String db = exchange.caller().db();
    if (db == null) {
      respond(listing, _ -> true, exchange);
    } else {
      audit.read(
          exchange,
          store ->
              respond(listing, idsWithin(db, listing.deletes().list(), store)::contains, exchange));
    }
  }

  private static void respond(
      AdminReply.DeleteList listing, LongPredicate shown, HttpExchange exchange) {
    List<Deletes.Delete> all = listing.deletes().list();
    AdminApi.respond(
        exchange,
        IntStream.range(0, all.size())
            .filter(index -> shown.test(all.get(index).id()))
            .mapToObj(index -> view(listing, index))
            .toList()
            .reversed());
  }

  /** A purged delete has lost its selectors, so only its line in the audit can tell its db. */
  private static Set<Long> idsWithin(String db, List<Deletes.Delete> deletes, ObjectStore store)
      throws IOException {
    Set<Long> ids = new HashSet<>();
    long firstPurged = Long.MAX_VALUE;
    for (Deletes.Delete delete : deletes) {
      List<Selector> selectors = delete.deletion().selectors();
      if (selectors.isEmpty()) {
        firstPurged = Math.min(firstPurged, delete.id());
      } else if (selectors.stream().allMatch(selector -> selector.isConfinedTo("db", db))) {
        ids.add(delete.id());
      }
    }
    if (firstPurged != Long.MAX_VALUE) {
      AuditLog.readFrom(
          store,
          firstPurged,
          line -> ids.addAll(AuditSearch.deletesConfinedTo("db", db, List.of(line))));
    }
    return ids;
  }

  private static View view(AdminReply.DeleteList listing, int index) {
    Deletes all = listing.deletes();
    Deletes.Delete delete = all.list().get(index);
    Deletion deletion = delete.deletion();
    Instant requested = Instant.ofEpochMilli(delete.startedAtMillis());
    boolean waits = delete.id() > Math.max(all.purgeThrough(), all.hastenedThrough());
    boolean lingers =
        !listing.lingering().isEmpty()
            && delete.id() > listing.lingeringAfter()
            && delete.id() <= all.purgedThrough();
    String state;
    if (delete.id() > all.appliedThrough()) {
      state = "applying";
    } else if (delete.id() > all.purgedThrough()) {
      state = waits ? "hidden" : "purging";
    } else {
      state = lingers ? "purging" : "purged";
    }
    String awaited = lingers ? listing.lingering() : listing.awaited();
    return new View(
        delete.id(),
        state,
        deletion.selectors().stream().map(Selector::toString).toList(),
        !deletion.lapses().isEmpty(),
        time(deletion.minNanos()),
        time(deletion.maxNanos()),
        requested.toString(),
        waits ? requested.plusMillis(listing.purgeDelayMillis()).toString() : null,
        listing.regionsLeft().get(index),
        awaited.isEmpty() || !state.equals("purging") ? null : awaited);
  }

  static @Nullable String time(long nanos) {
    return nanos == Long.MIN_VALUE || nanos == Long.MAX_VALUE
        ? null
        : Instant.EPOCH.plusNanos(nanos).toString();
  }
}
