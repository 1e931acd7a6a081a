package io.skerry.api.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.control.SettingsLease;
import io.skerry.promql.model.QueryException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A query runs beside the renewal, and its client gets only what the renewal vouches for. */
@Timeout(60)
class LeaseRenewalTest {
  private static final long HELD = 7;

  private final CompletableFuture<OptionalLong> renewed = new CompletableFuture<>();
  private final LeaseRenewal renewal = new LeaseRenewal(HELD, renewed);
  private final List<String> events = new ArrayList<>();
  private long version = HELD;

  /** The renewal comes while the first run is under way. Version {@code refusing} refuses it. */
  private void query(OptionalLong found, long refusing) throws IOException {
    renewal.runBeside(
        beforeAnswer -> {
          long used = version;
          events.add("run " + used);
          version = found.orElse(version);
          renewed.complete(found);
          if (used == refusing) {
            throw QueryException.badRequest("refused by " + used);
          }
          beforeAnswer.run();
          events.add("answer " + used);
        });
  }

  @Test
  void itRunsOnceIfTheSettingsAreTheSame() throws IOException {
    query(OptionalLong.of(HELD), 0);
    assertThat(events).containsExactly("run 7", "answer 7");
  }

  @Test
  void itRunsAgainIfTheyAreNewer() throws IOException {
    query(OptionalLong.of(8), 0);
    assertThat(events).containsExactly("run 7", "run 8", "answer 8");
  }

  @Test
  void oldSettingsRefuseNothing() throws IOException {
    query(OptionalLong.of(8), HELD);
    assertThat(events).containsExactly("run 7", "run 8", "answer 8");
  }

  @Test
  void aRefusalByTheSameSettingsStands() {
    assertThatThrownBy(() -> query(OptionalLong.of(HELD), HELD)).hasMessage("refused by 7");
    assertThat(events).containsExactly("run 7");
  }

  @Test
  void nothingIsAnsweredWithoutTheLease() {
    assertThatThrownBy(() -> query(OptionalLong.empty(), 0)).hasMessage(SettingsLease.NOT_HELD);
    assertThat(events).containsExactly("run 7");
  }

  @Test
  void anAnswerWaitsForTheRenewal() throws IOException {
    Thread reader = Thread.currentThread();
    renewal.runBeside(
        beforeAnswer -> {
          Thread.startVirtualThread(
              () -> {
                while (reader.getState() != Thread.State.TIMED_WAITING) {
                  Thread.onSpinWait();
                }
                renewed.complete(OptionalLong.of(HELD));
              });
          beforeAnswer.run();
          assertThat(renewed).isCompletedWithValue(OptionalLong.of(HELD));
        });
  }
}
