package io.skerry.api.admin;

import com.dynatrace.hash4j.hashing.Hashing;
import io.skerry.api.read.PointCount;
import io.skerry.api.read.PointSelection;
import io.skerry.api.read.ReadApi;
import io.skerry.api.read.StoredPoints;
import io.skerry.base.Spelling;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Splits;
import io.skerry.base.codec.Codec;
import io.skerry.base.env.ObjectStore;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.promql.model.QueryException;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.query.protocol.Whereabouts;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.AuditSearch;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
  /** A cluster that began at this format level knows every replica label that it has had. */
  private static final int LABELS_NOTED_LEVEL = 4;

  private static final int WHOLE_BUCKETS_LEVEL = 5;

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
      reads.inspect(exchange, true, points -> count(filters, points, exchange));
      return;
    }
    var rollups = new ReplicaRollups(filters, settings.get());
    if (isDoubtful(filters) || rollups.needsValues()) {
      reads.inspect(exchange, false, points -> checkAndDelete(filters, 0, points, exchange));
    } else {
      AdminRequest request = request(filters, 0, exchange);
      rollups
          .objection()
          .ifPresent(
              text -> {
                throw new HttpException(400, text);
              });
      controller.accept(request, exchange);
    }
  }

  private boolean isDoubtful(List<ReadTask.Filter> filters) {
    return filters.stream()
        .anyMatch(each -> !ReplicaLabelRules.doubtful(each, settings.get()).isEmpty());
  }

  private void checkAndDelete(
      List<ReadTask.Filter> filters, int spelling, StoredPoints points, HttpExchange exchange)
      throws IOException {
    AdminRequest request = request(filters, spelling, exchange);
    new ReplicaRollups(filters, settings.get())
        .objection(points)
        .ifPresent(
            text -> {
              throw QueryException.badRequest(text);
            });
    if (isDoubtful(filters) && new LevelStore(context.store()).firstLevel() < LABELS_NOTED_LEVEL) {
      for (ReadTask.Filter filter : filters) {
        Optional<String> objection =
            ReplicaLabelRules.objectionByCopies(filter, settings.get(), points);
        if (objection.isPresent()) {
          throw QueryException.badRequest(objection.get());
        }
      }
    }
    controller.accept(request, exchange);
  }

  /** A dry run under a path of its own, which can never delete. */
  void dryRun(HttpExchange exchange) {
    List<ReadTask.Filter> filters = selection(exchange);
    reads.inspect(exchange, true, points -> count(filters, points, exchange));
  }

  void influx(HttpExchange exchange) {
    InfluxDelete delete = InfluxDelete.of(exchange);
    boolean dryRun = RemovalParameters.isDryRun(exchange);
    reads.inspect(
        exchange,
        dryRun,
        points -> {
          List<ReadTask.Filter> filters = delete.resolve(points);
          if (dryRun) {
            count(filters, points, exchange);
          } else if (filters.isEmpty()) {
            exchange.respond(204);
          } else {
            checkAndDelete(filters, delete.predicate().spelling(), points, exchange);
          }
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

  private static void count(
      List<ReadTask.Filter> filters, StoredPoints points, HttpExchange exchange)
      throws IOException {
    AdminApi.respond(
        exchange, filters.isEmpty() ? PointCount.NONE : points.count(filters, _ -> true));
  }

  private AdminRequest request(List<ReadTask.Filter> asked, int spelling, HttpExchange exchange) {
    ClusterSettings inForce = settings.get();
    for (ReadTask.Filter filter : asked) {
      Optional<String> objection =
          ReplicaLabelRules.objectionTo("delete", filter.compile(), inForce);
      if (objection.isPresent()) {
        throw new HttpException(400, objection.get());
      }
    }
    ReplicaFilters replicas = ReplicaFilters.of(inForce);
    List<ReadTask.Filter> filters = replicas.each(asked);
    Deletion deletion =
        new Deletion(
            filters.stream().map(filter -> Selector.of(filter.compile().matchers())).toList(),
            filters.getFirst().minNanos(),
            filters.getFirst().maxNanos());
    if (deletion.characters() > Deletion.CHARACTERS_MAX) {
      throw new HttpException(
          400, "the selectors are over " + Deletion.CHARACTERS_MAX + " characters");
    }
    int level = context.formats().level();
    // The limits on deletes count only their selectors, so the partitions must not outgrow those.
    long partitionsMax =
        inForce.has(Splits.SETTING) && context.formats().level() >= Deletes.PARTITIONS_LEVEL
            ? deletion.characters() / 2
            : 0;
    return new AdminRequest.Delete(
        deletion
            .takingWholeBuckets(level >= WHOLE_BUCKETS_LEVEL)
            .ofSpelling(level >= Spelling.LEVEL ? spelling : 0),
        Whereabouts.reachOf(filters, context.cluster(), partitionsMax),
        requestKey(deletion, exchange));
  }

  /** An id that is used again for other points names another delete. */
  private long requestKey(Deletion deletion, HttpExchange exchange) {
    RemovalParameters.refuseEmpty(exchange, "request_id");
    String id = exchange.parameter("request_id");
    if (id == null) {
      return 0;
    }
    byte[] coded = Codec.of(Deletion.class).encode(deletion);
    return Hashing.xxh3_64().hashStream().putString(id).putByteArray(coded).getAsLong() | 1;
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
