package io.skerry.controller.settings;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.FormatLevel;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage.Call;
import io.skerry.control.wire.ControlMessage.Serial;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestIdsTest {
  private static final Deletion DELETION =
      new Deletion(List.of(Selector.of(List.of(Matcher.metric("m")))), 0, 1);

  private ClusterSettings settings = ClusterSettings.NONE;
  private FormatLevel formats = new FormatLevel(5);
  private long wallMillis = 1_800_003_599_999L;
  private long calls;

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void aBatchJobThatIsRunAgainDeletesNothingMore(int level) {
    formats = new FormatLevel(level);
    assertThat(delete(1, 10_000)).isEmpty();
    long last = lastId();
    wallMillis += Duration.ofDays(7).toMillis();
    assertThat(delete(1, 10_000)).isEmpty();
    assertThat(lastId()).isEqualTo(last);
    assertThat(settings.get(StoredCalls.SETTING).keyHours()).hasSize(level == 4 ? 0 : 10_000);
  }

  @Test
  void atTheLimitANewIdIsRefusedUntilOldOnesHaveHadTheirWeek() {
    assertThat(delete(1, 65_536)).isEmpty();
    wallMillis += Duration.ofDays(7).toMillis();
    assertThat(delete(70_000, 70_000)).singleElement().asString().contains("65536 request ids");
    assertThat(runs(1)).isFalse();
    assertThat(runs(0)).as("one without an id").isTrue();

    wallMillis += Duration.ofHours(1).toMillis();
    assertThat(runs(70_000)).isTrue();
    assertThat(runs(65_536 - 4_095)).as("the latest stay whatever the clock says").isFalse();
    assertThat(settings.get(StoredCalls.SETTING).requestKeys()).hasSize(4_097);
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
  private List<String> delete(long firstKey, long lastKey) {
    return LongStream.iterate(firstKey, from -> from <= lastKey, from -> from + 500)
        .boxed()
        .flatMap(from -> deleteInOneChange(from, Math.min(lastKey, from + 499)).stream())
        .toList();
  }

  private List<String> deleteInOneChange(long firstKey, long lastKey) {
    var books =
        new DeleteBooks(
            settings.without(AuditLog.RECENT).without(DeleteBacklog.SETTING), "salt", formats);
    List<String> refusals =
        LongStream.rangeClosed(firstKey, lastKey)
            .mapToObj(key -> new AdminRequest.Delete(DELETION, Deletes.Reach.EVERYWHERE, key))
            .flatMap(request -> books.add(callOf(request), request, wallMillis).stream())
            .toList();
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
