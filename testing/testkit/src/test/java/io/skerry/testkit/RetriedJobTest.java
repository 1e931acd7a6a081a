package io.skerry.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.base.env.Loop;
import io.skerry.base.env.RetriedJob;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetriedJobTest {
  private final SimWorld world = new SimWorld(1, SimWorld.spec(1, 1, 3));
  private final SimHost host = world.addHost(Role.STORAGE, "s1");
  private final RetriedJob job =
      host.start(context -> new RetriedJob(context.loop(), Loop.Pool.IO));
  private final List<String> events = new ArrayList<>();
  private int attempts;

  @Test
  void triesUntilItSucceedsAndTellsTheFirstFailureApart() {
    host.post(() -> job.run(() -> succeedAt(4), events::add, (_, first) -> events.add("" + first)));
    world.runFor(Duration.ofSeconds(5));

    assertThat(events).containsExactly("true", "false", "false", "done");
    assertThat(job.isBusy()).isFalse();
  }

  @Test
  void aCancelledJobsResultIsNotTakenForTheNextOnes() {
    host.post(
        () -> {
          job.run(() -> "stale", events::add, (_, _) -> {});
          job.cancel();
          job.run(() -> "fresh", events::add, (_, _) -> {});
        });
    world.runFor(Duration.ofSeconds(5));

    assertThat(events).containsExactly("fresh");
  }

  @Test
  void aJobThatIsCancelledInItsPauseIsNotTriedAgain() {
    host.post(() -> job.run(() -> succeedAt(2), events::add, (_, _) -> job.cancel()));
    world.runFor(Duration.ofSeconds(5));

    assertThat(attempts).isEqualTo(1);
    assertThat(events).isEmpty();
  }

  private String succeedAt(int attempt) throws IOException {
    if (++attempts < attempt) {
      throw new IOException("not yet");
    }
    return "done";
  }
}
