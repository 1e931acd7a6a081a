package io.skerry.controller.settings;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage.Call;
import io.skerry.control.wire.ControlMessage.Serial;
import io.skerry.controller.settings.DeleteBooks.Refusal;
import io.skerry.series.Matcher;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RequestIdsTest {
  private ClusterSettings settings = ClusterSettings.NONE;
  private long wallMillis = 1_800_003_599_999L;
  private long calls;

  @Test
  void aBatchJobThatIsRunAgainDeletesNothingMore() {
    assertThat(delete(1, 10_000)).isEmpty();
    long last = lastId();
    wallMillis += Duration.ofDays(7).toMillis();
    assertThat(delete(1, 10_000)).isEmpty();
    assertThat(lastId()).isEqualTo(last);
  }

  @Test
  void atTheLimitANewIdIsRefusedUntilOldOnesHaveHadTheirWeek() {
    assertThat(delete(1, 65_536)).isEmpty();
    wallMillis += Duration.ofDays(7).toMillis();
    assertThat(delete(70_000, 70_000)).containsExactly(Refusal.TOO_MANY_IDS);
    assertThat(runs(1)).isFalse();
    assertThat(record(List.of(unnamed(0)))).as("one without an id").isEmpty();

    wallMillis += Duration.ofHours(1).toMillis();
    assertThat(runs(70_000)).isTrue();
    assertThat(runs(65_536 - 4_095)).as("the latest stay whatever the clock says").isFalse();
    assertThat(settings.get(StoredCalls.SETTING).requestKeys()).hasSize(2 * 4_097);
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
  void deletesWithoutIdsAreNeverTooManyAndTheOldestIsForgotten() {
    for (long from = 0; from < 66_000; from += 2_000) {
      assertThat(record(LongStream.range(from, from + 2_000).mapToObj(this::unnamed).toList()))
          .isEmpty();
    }
    assertThat(settings.get(StoredCalls.SETTING).requestKeys()).hasSize(65_536);
    assertThat(record(List.of(unnamed(66_000 - 65_536)))).containsExactly(Refusal.REPEAT);
    assertThat(record(List.of(unnamed(0)))).isEmpty();
  }

  @Test
  void aDeleteThatIsOnlyAuditedGivesItsRegionsNoSelector() {
    var books = new DeleteBooks(settings, "salt", wallMillis);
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

  private List<Refusal> record(List<AdminRequest.Delete> requests) {
    var books =
        new DeleteBooks(
            settings.without(AuditLog.RECENT).without(DeleteBacklog.SETTING), "salt", wallMillis);
    List<Refusal> refusals =
        requests.stream().flatMap(request -> books.add(callOf(request), request).stream()).toList();
    settings = books.close();
    settings =
        settings.with(Deletes.SETTING, settings.get(Deletes.SETTING).reached(lastId(), lastId()));
    return refusals;
  }

  private Call callOf(AdminRequest request) {
    calls++;
    return new Call(calls, request, true, "job", Optional.of(new Serial(1, calls, calls)));
  }
}
