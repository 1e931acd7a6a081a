package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.wire.RegionOrder;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.Waiver;
import io.skerry.rows.BatchBuilder;
import io.skerry.series.SeriesSnapshot;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every replica of the log lacks an unflushed entry of region 0, which s2 is to take over. */
class LostEntryTest {
  private final Rig rig = new Rig(1, 1);
  private long lost;
  private boolean cutOff;

  @Test
  void itCostsOnlyItselfThoughItNamedASeries() throws IOException {
    rig.write(0, 2, 0);
    loseTheNextEntry();
    rig.write(0, 2, 10);
    Sender other = anotherSender();
    write(other, 2);
    waiveThrough(6);
    takeOver();

    assertThat(values("left", rig.sender)).containsExactly(1, 2, 4);
    assertThat(values("last", rig.sender)).containsExactly(4);
    assertThat(values("padding", rig.sender)).containsExactly(0);
    assertThat(values("right", other)).containsExactly(1, 2);

    rig.await("a flush past the gap", () -> rig.log.state(0).checkpoint().sequence() == 6);
    rig.lead("s3", 0);
    assertThat(values("left", rig.sender)).containsExactly(1, 2, 4);
  }

  /** Many series' definitions are copied to entries of their own. */
  @ParameterizedTest
  @CsvSource({"2000, false", "10000, true", "2, true"})
  void itCostsOnlyItselfHoweverManySeriesItNamed(int series, boolean leaderChanges)
      throws IOException {
    rig.write(0, 2, 0);
    loseTheNextEntry();
    Sender other = anotherSender();
    // So many series fill the buffer, and an entry that s1 has checkpointed is not lost.
    rig.world.store().failPuts(key -> cutOff && key.startsWith("manifests/"));
    writeSeries(other, series, 1);
    if (leaderChanges) {
      rig.lead("s1", 0);
    }
    writeSeries(other, series, 2);
    waiveThrough(rig.log.state(0).nextSequence() - 1);
    takeOver();

    rig.await("a flush past the gap", () -> rig.log.state(0).checkpoint().sequence() >= lost);
    assertThat(values("left", other)).containsExactly(2);
  }

  private void writeSeries(Sender sender, int series, long step) {
    var batch = new BatchBuilder();
    for (int id = 1; id < series; id++) {
      batch.point("many", Map.of("id", "device-" + id), step, step);
    }
    batch.point("left", Map.of("by", sender.name()), step, step);
    rig.host(sender.name()).post(() -> sender.write(0, batch.build()));
    rig.await("an acknowledgement", () -> sender.acknowledged(0) == step);
  }

  @Test
  void theRegionFlushesIfItDefinedSeveralKeysAndALaterEntryDefinesMore() throws IOException {
    rig.write(0, 2, 0);
    loseTheNextEntry();
    Sender other = anotherSender();
    var batch =
        new BatchBuilder()
            .point("left", Map.of("by", "a"), 1, 1L)
            .point("left", Map.of("by", "b"), 1, 1L);
    rig.host(other.name()).post(() -> other.write(0, batch.build()));
    rig.await("an acknowledgement", () -> other.acknowledged(0) == 1);
    write(other, 1);
    waiveThrough(4);
    takeOver();

    rig.await("a flush past the gap", () -> rig.log.state(0).checkpoint().sequence() >= 4);
    rig.lead("s3", 0);
    assertThat(values("left", rig.sender)).containsExactly(1, 2);
    assertThat(values("left", other)).containsExactly(2);
  }

  @Test
  void theTablesOlderKeysOutlastTheFirstEntryOfALeader() throws IOException {
    rig.write(0, 2, 0);
    rig.lead("s1", 0);
    loseTheNextEntry();
    Sender other = anotherSender();
    write(other, 4);
    rig.lead("s1", 0);
    var batch =
        new BatchBuilder()
            .point("left", Map.of("by", rig.sender.name()), 3, 3L)
            .point("left", Map.of("by", other.name()), 5, 5L);
    rig.host(other.name()).post(() -> other.write(0, batch.build()));
    rig.await("an acknowledgement", () -> other.acknowledged(0) == 5);
    waiveThrough(7);
    takeOver();

    assertThat(values("left", rig.sender)).containsExactly(1, 2, 3);
    assertThat(values("last", rig.sender)).containsExactly(2);
    assertThat(values("left", other)).containsExactly(2, 3, 4, 5);
  }

  @Test
  void theRegionTakesWritesAgainIfItWasTheLast() throws IOException {
    rig.write(0, 2, 0);
    loseTheNextEntry();
    rig.write(0, 1, 0);
    waiveThrough(3);
    takeOver();

    rig.await("a flush past the gap", () -> rig.log.state(0).checkpoint().sequence() == 3);
    rig.write(0, 1, 0);
    assertThat(values("left", rig.sender)).containsExactly(1, 2, 4);
  }

  @Test
  void oneThatWasWrittenAfterTheForcedRecoveryIsWaitedFor() throws IOException {
    rig.write(0, 2, 0);
    loseTheNextEntry();
    rig.write(0, 2, 0);
    waiveThrough(2);
    takeOver();
    rig.runMillis(5_000);
    assertThat(rig.read("s2", 0, false)).isEmpty();

    lost = 0;
    rig.runMillis(2_000);
    rig.assertWhole(0);
  }

  /** The model log serves whole pages, so s2 gets what comes before the entry as a follower. */
  private void loseTheNextEntry() {
    lost = rig.log.state(0).nextSequence();
    rig.order("s2", new RegionOrder.Follow(0));
    rig.runMillis(100);
    assertThat(rig.node("s2").regions().get(0).data().applied()).isEqualTo(lost - 1);
    cutOff = true;
    rig.world
        .network()
        .addFilter(
            (_, to, message) -> {
              if (message instanceof LogMessage.Read read && read.replay()) {
                rig.log.setDamaged(0, read.fromSequence() == lost);
              }
              return !(cutOff && to.equals("s2") && message instanceof LogMessage.Entries);
            });
  }

  private void waiveThrough(long sequence) throws IOException {
    new Baseline(100, List.of()).store(rig.world.store(), 0);
    new Waiver(List.of(new Waiver.Region(0, sequence))).store(rig.world.store(), 0, 100);
  }

  private void takeOver() {
    rig.host("s1").kill();
    rig.lead("s2", 0);
    cutOff = false;
  }

  private Sender anotherSender() {
    return rig.addSender(2);
  }

  private void write(Sender sender, int parts) {
    for (int part = 0; part < parts; part++) {
      long before = sender.acknowledged(0);
      rig.host(sender.name()).post(() -> sender.write(0));
      rig.await("an acknowledgement", () -> sender.acknowledged(0) > before);
    }
  }

  private long[] values(String metric, Sender sender) {
    try (SeriesSnapshot snapshot = rig.pin(rig.owner(0), 0, false).orElseThrow()) {
      return Content.values(snapshot, metric, sender);
    }
  }
}
