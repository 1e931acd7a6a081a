package io.skerry.controller.settings;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.env.ObjectStore;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage.Call;
import io.skerry.control.wire.ControlMessage.Serial;
import io.skerry.controller.settings.DeleteBooks.Refusal;
import io.skerry.series.Matcher;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestIdsTest {
  private ClusterSettings settings = ClusterSettings.NONE;
  private long wallMillis = 1_800_003_599_999L;
  private long calls;
  private boolean finalized = true;
  private final ObjectStore store = new SimWorld(0, SimWorld.spec(1, 1, 3)).store();
  private PastDeletes past = new PastDeletes(store);

  @Test
  void aBatchJobThatIsRunAgainDeletesNothingMore() {
    assertThat(delete(1, 10_000)).isEmpty();
    long last = lastId();
    wallMillis += Duration.ofDays(7).toMillis();
    assertThat(delete(1, 10_000)).isEmpty();
    assertThat(lastId()).isEqualTo(last);
  }

  @Test
  void noDeleteIsForgottenWhateverTheClockSaysAndHoweverManyFollow() {
    assertThat(delete(1, 1)).isEmpty();
    wallMillis += Duration.ofDays(1_000).toMillis();
    assertThat(delete(2, 70_000)).isEmpty();
    assertThat(settings.get(StoredCalls.SETTING).requestKeys()).isEmpty();
    for (int controller = 0; controller < 2; controller++) {
      assertThat(runs(1)).isFalse();
      assertThat(record(List.of(unnamed(1), unnamed(35_000))))
          .containsExactly(Refusal.REPEAT, Refusal.REPEAT);
      past = new PastDeletes(store);
    }
  }

  @ParameterizedTest
  @CsvSource({"cluster/audit/, false", "cluster/audit/, true", "cluster/audit-copies/, true"})
  void noDeleteIsForgottenWithADamagedOrLostPage(String folder, boolean lost) throws IOException {
    assertThat(delete(1, 1)).isEmpty();
    assertThat(delete(2, 2)).isEmpty();
    assertThat(store.list(folder)).hasSize(2);
    for (String page : store.list(folder)) {
      if (lost) {
        store.delete(page);
      } else {
        store.put(page, Slice.of(new byte[40]));
      }
    }
    for (int controller = 0; controller < 2; controller++) {
      assertThat(runs(1)).isFalse();
      assertThat(record(List.of(unnamed(2)))).containsExactly(Refusal.REPEAT);
      past = new PastDeletes(store);
    }
    assertThat(runs(3)).isTrue();
  }

  @Test
  void beforeTheFinalizeADeleteIsRefusedRatherThanAnotherForgotten() {
    finalized = false;
    for (long from = 0; from < 65_536; from += 2_048) {
      assertThat(record(LongStream.range(from, from + 2_048).mapToObj(this::unnamed).toList()))
          .isEmpty();
      wallMillis += Duration.ofDays(1).toMillis();
    }
    assertThat(record(List.of(unnamed(70_000), unnamed(0))))
        .containsExactly(Refusal.TOO_MANY_KEYS, Refusal.REPEAT);
    assertThat(runs(5)).isTrue();
    finalized = true;
    assertThat(record(List.of(unnamed(70_000), unnamed(0)))).containsExactly(Refusal.REPEAT);
    assertThat(runs(5)).isFalse();
  }

  @Test
  void aDeleteThatFollowsARunIsRefusedOnceAnotherHas() {
    assertThat(runs(1)).isTrue();
    long first = lastId();
    assertThat(record(List.of(following(first, "a"), following(first, "b"))))
        .containsExactly(Refusal.REPEAT);
    long second = lastId();
    assertThat(record(List.of(following(first, "a"), following(first, "b"))))
        .containsExactly(Refusal.REPEAT);
    assertThat(lastId()).isEqualTo(second).isGreaterThan(first);
    assertThat(record(List.of(following(second, "b")))).isEmpty();
    assertThat(lastId()).isGreaterThan(second);
  }

  @Test
  void aDbLeavesTheOthersRoomUntilItsPurge() {
    DeleteBooks books = books();
    for (String db : List.of("a", "b", "c")) {
      assertThat(addLong(books, db)).isEmpty();
      books = reopened(books);
      Optional<Refusal> refusal = Optional.empty();
      while (refusal.isEmpty()) {
        refusal = addLong(books, db);
      }
      assertThat(refusal).contains(Refusal.SHARE_FULL);
    }
    assertThat(addLong(books, "")).isEmpty();
    books.beginPurge();
    books = reopened(books);
    assertThat(addLong(books, "a")).contains(Refusal.SHARE_FULL);
    books.reach(lastId(), lastId());
    books = reopened(books);
    assertThat(settings.has(DeleteShares.SETTING)).isFalse();
    assertThat(addLong(books, "a")).isEmpty();
  }

  private Optional<Refusal> addLong(DeleteBooks books, String db) {
    var selector = Selector.of(List.of(Matcher.equal("x", "y".repeat(65_000))));
    var deletion = new Deletion(List.of(selector), 0, calls);
    var request = new AdminRequest.Delete(deletion, Deletes.Reach.EVERYWHERE, 0, List.of(), 0, db);
    return books.add(callOf(request), request);
  }

  private DeleteBooks reopened(DeleteBooks books) {
    settings = books.close();
    return books();
  }

  private DeleteBooks books() {
    return new DeleteBooks(settings, "salt", wallMillis, finalized);
  }

  private AdminRequest.Delete following(long run, String id) {
    Deletion deletion = unnamed(1).deletion();
    return new AdminRequest.Delete(
        deletion, Deletes.Reach.EVERYWHERE, deletion.requestKey(id), List.of(), run, "");
  }

  @Test
  void aDeleteWithoutAnIdRunsOnlyIfNoneHasHadItsScope() {
    assertThat(record(List.of(unnamed(1), unnamed(1), unnamed(2)))).containsExactly(Refusal.REPEAT);
    assertThat(runs(1)).as("with an id").isTrue();
    assertThat(runs(3)).isTrue();
    long last = lastId();
    assertThat(record(List.of(unnamed(3)))).containsExactly(Refusal.REPEAT);
    assertThat(lastId()).isEqualTo(last);
  }

  @Test
  void aDeleteThatIsOnlyAuditedGivesItsRegionsNoSelector() {
    var books = books();
    assertThat(books.add(callOf(new AdminRequest.AuditDelete(unnamed(1))), unnamed(1))).isEmpty();
    settings = books.close();
    assertThat(settings.get(Deletes.SETTING).list())
        .singleElement()
        .matches(delete -> delete.deletion().isEmpty());
    assertThat(settings.get(AuditLog.RECENT).lines())
        .singleElement()
        .asString()
        .contains("{__name__=\"m\"}");
  }

  private AdminRequest.Delete unnamed(long scope) {
    var deletion = new Deletion(List.of(Selector.of(List.of(Matcher.metric("m")))), 0, scope);
    return new AdminRequest.Delete(deletion, Deletes.Reach.EVERYWHERE);
  }

  private AdminRequest.Delete named(long scope) {
    Deletion deletion = unnamed(scope).deletion();
    return new AdminRequest.Delete(deletion, Deletes.Reach.EVERYWHERE, deletion.requestKey("id"));
  }

  private boolean runs(long key) {
    long before = lastId();
    assertThat(delete(key, key)).isEmpty();
    return lastId() > before;
  }

  private long lastId() {
    return settings.get(Deletes.SETTING).lastId();
  }

  /** Asks for, applies and purges a delete for each key, and returns the refusals. */
  private List<Refusal> delete(long firstKey, long lastKey) {
    return LongStream.iterate(firstKey, from -> from <= lastKey, from -> from + 500)
        .boxed()
        .flatMap(from -> deleteInOneChange(from, Math.min(lastKey, from + 499)).stream())
        .toList();
  }

  private List<Refusal> deleteInOneChange(long firstKey, long lastKey) {
    return record(LongStream.rangeClosed(firstKey, lastKey).mapToObj(this::named).toList());
  }

  /** It moves their lines of the audit into a page. */
  private List<Refusal> record(List<AdminRequest.Delete> requests) {
    settings = settings.without(DeleteBacklog.SETTING);
    DeleteBooks books = books();
    List<Refusal> refusals;
    try {
      books.recall(requests, past);
      refusals =
          requests.stream()
              .flatMap(request -> books.add(callOf(request), request).stream())
              .toList();
      settings = books.close();
      AuditLog.Page page = settings.get(AuditLog.RECENT);
      if (!page.lines().isEmpty()) {
        settings =
            settings.with(AuditLog.RECENT, AuditLog.Page.EMPTY.after(AuditLog.store(store, page)));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    settings =
        settings.with(Deletes.SETTING, settings.get(Deletes.SETTING).reached(lastId(), lastId()));
    return refusals;
  }

  private Call callOf(AdminRequest request) {
    calls++;
    return new Call(calls, request, true, "job", Optional.of(new Serial(1, calls, calls)));
  }
}
