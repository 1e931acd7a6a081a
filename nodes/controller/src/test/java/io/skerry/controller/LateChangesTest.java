package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.Setting;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.control.Requester;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.controller.settings.SettingsClaim;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Lapses;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.Selector;
import io.skerry.testkit.SimHost;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change that was given up never follows the one that repeats or undoes it. */
class LateChangesTest {
  private static final Setting<Long> SIZE = Setting.of("size", Long.class, 5L);
  private static final AdminRequest.Delete DELETE =
      new AdminRequest.Delete(
          new Deletion(List.of(Selector.of(List.of(Matcher.equal("id", "a")))), 0, 1),
          Deletes.Reach.EVERYWHERE);

  private final ModelCluster cluster = ModelCluster.running(1, 4, 2, ControllerSettings.defaults());
  private final SimHost second = cluster.world.addHost(Role.GATEWAY, "g2");
  private final AtomicBoolean waiting = new AtomicBoolean(true);
  private final Requester impatient =
      new Requester("impatient", onResult -> onResult.accept(waiting.get()));

  @BeforeEach
  void startTheSecondGateway() {
    cluster.start(second);
    cluster.run(2_000);
  }

  @Test
  void aPausedControllerDoesNotShortenRetentionAgain() throws IOException {
    SimHost old = cluster.activeController();
    old.pause();
    cluster.call(retention(Duration.ofDays(30).toMillis()));
    cluster.call(retention(Policy.FOREVER));
    wake(old);
    assertThat(stored().get(Retention.SETTING).policy().keepsAll()).isTrue();
  }

  @Test
  void aControllerThatIsPausedJustBeforeItWritesIsFenced() throws IOException {
    SimHost old = cluster.activeController();
    AtomicBoolean struck = new AtomicBoolean();
    cluster.world.setSlowJobChance(1);
    cluster
        .world
        .network()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof ControlMessage.Confirmed && !struck.getAndSet(true)) {
                cluster.world.after(Duration.ofMillis(1), old::pause);
              }
              return true;
            });
    sendThroughSecond(size(7), impatient);
    cluster.await("the pause", 1_000, old::paused);
    cluster.world.setSlowJobChance(0);
    waiting.set(false);
    assertThat(cluster.call(size(5))).isEqualTo(new AdminReply.Done());
    wake(old);
    assertThat(stored().get(SIZE)).isEqualTo(5);
  }

  @Test
  void aPausedControllerDropsADeleteThatWasGivenUp() throws IOException {
    SimHost old = cluster.activeController();
    old.pause();
    sendThroughSecond(DELETE, impatient);
    cluster.run(100);
    waiting.set(false);
    cluster.run(3_000);
    wake(old);
    assertThat(stored().get(Deletes.SETTING).list()).isEmpty();
  }

  @Test
  void aPausedGatewayDropsWhatItsCallerHasLeft() throws IOException {
    second.pause();
    sendThroughSecond(DELETE, impatient);
    sendThroughSecond(new AdminRequest.Drain("s1"), impatient);
    cluster.run(500);
    waiting.set(false);
    wake(second);
    assertThat(stored().get(Deletes.SETTING).list()).isEmpty();
    assertThat(cluster.stateOf("s1")).isEqualTo("up");
  }

  @Test
  void aPausedGatewayRefusesWhatWasOvertakenEvenIfTheConnectionStaysOpen() throws IOException {
    second.pause();
    ModelCluster.Pending late = sendThroughSecond(size(7), Requester.PATIENT);
    cluster.run(2_000);
    cluster.call(size(5));
    wake(second);
    assertThat(late.reply).asString().contains("this gateway was paused");
    assertThat(stored().get(SIZE)).isEqualTo(5);
  }

  @Test
  void aDeleteThatWaitedOutALongPauseIsRefused() throws IOException {
    cluster.run(10_000);
    second.pause();
    ModelCluster.Pending late = sendThroughSecond(DELETE, Requester.PATIENT);
    cluster.run(35_000);
    wake(second);
    assertThat(late.reply).asString().contains("out of date");
    assertThat(stored().get(Deletes.SETTING).list()).isEmpty();
  }

  @Test
  void aChangeThatWaitedLongOnItsConnectionIsRefused() throws IOException {
    cluster.run(40_000);
    Requester held = Requester.PATIENT.heldFor(Duration.ofSeconds(35));
    ModelCluster.Pending late = sendThroughSecond(size(7), held);
    cluster.run(2_000);
    assertThat(late.reply).asString().contains("out of date");
    assertThat(stored().get(SIZE)).isEqualTo(5);
  }

  @Test
  void aDeleteThatWasReadBeforeAPauseIsNoYoungerForBeingHandledLongAfterIt() throws IOException {
    second.pause();
    cluster.run(35_000);
    second.resume();
    cluster.run(4_000);
    ModelCluster.Pending late = sendThroughSecond(DELETE, readBefore(Duration.ofSeconds(39)));
    cluster.run(12_000);
    assertThat(late.reply).asString().contains("out of date");
    assertThat(stored().get(Deletes.SETTING).list()).isEmpty();

    sendThroughSecond(size(7), readBefore(Duration.ofSeconds(10)));
    cluster.run(2_000);
    assertThat(stored().get(SIZE)).isEqualTo(7);
  }

  private static Requester readBefore(Duration time) {
    return new Requester(
        "late", Duration.ZERO, time, Duration.ZERO, onResult -> onResult.accept(true));
  }

  @Test
  void shortPausesWithTimeToReadBetweenThemRefuseNothing() throws IOException {
    for (int pause = 0; pause < 10; pause++) {
      cluster.run(700);
      second.pause();
      cluster.run(1_100);
      second.resume();
    }
    ModelCluster.Pending change = sendThroughSecond(size(7), Requester.PATIENT);
    cluster.run(12_000);
    assertThat(change.reply).isEqualTo(new AdminReply.Done());
    assertThat(stored().get(SIZE)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aDeleteThatWasHeldUpDoesNotFollowItsRepeat(int silentSeconds) throws IOException {
    sendThroughSecond(DELETE, Requester.PATIENT);
    cluster.run(2_000);
    ModelCluster.Pending early = sendThroughSecond(DELETE, Requester.PATIENT);
    cluster.run(2_000);
    assertThat(early.reply).as("while the first is being applied").isNull();
    Deletes recorded = stored().get(Deletes.SETTING);
    long id = recorded.lastId();
    cluster.call(AdminRequest.Configure.of(Deletes.SETTING, recorded.reached(id, 0)));
    assertRefusedAsRepeat(silentSeconds);
    assertThat(early.reply).asString().contains("CONFLICT", "already run, at");

    cluster.call(AdminRequest.Configure.of(Deletes.SETTING, recorded.reached(id, id)));
    cluster.activeController().kill();
    cluster.run(5_000);
    assertRefusedAsRepeat(silentSeconds);
  }

  private void assertRefusedAsRepeat(int silentSeconds) throws IOException {
    ModelCluster.Pending late =
        sendThroughSecond(DELETE, silentFor(Duration.ofSeconds(silentSeconds)));
    cluster.run(2_000);
    assertThat(late.reply).asString().contains("CONFLICT", "late copy");
    assertThat(stored().get(Deletes.SETTING).list()).hasSize(1);
  }

  @Test
  void norAfterATakeoverWhenTheEarlierControllersClockWasBehind() throws IOException {
    cluster.activeController().jumpClock(Duration.ofMinutes(-2));
    sendThroughSecond(DELETE, impatient);
    cluster.run(2_000);
    waiting.set(false);
    cluster.activeController().kill();
    cluster.run(5_000);
    sendThroughSecond(DELETE, silentFor(Duration.ofSeconds(20)));
    cluster.run(2_000);
    assertThat(stored().get(Deletes.SETTING).list()).hasSize(1);
  }

  @Test
  void aDeleteThatTheLastControllerStoredIsNotTakenForItsOwnLateCopy() {
    ModelCluster.Pending stored = sendThroughSecond(DELETE, silentFor(Duration.ofSeconds(3)));
    cluster.run(1_000);
    cluster.activeController().kill();
    cluster.run(5_000);
    assertThat(stored.reply).as("the model's storage nodes never finish a delete").isNull();
  }

  @Test
  void aShorterRetentionDoesNotFollowItsOppositeUnderTheNextController() throws IOException {
    cluster.call(retention(Policy.FOREVER));
    cluster.activeController().kill();
    cluster.run(5_000);
    assertRefusedAsLate(retention(Duration.ofDays(30).toMillis()));
    assertThat(stored().get(Retention.SETTING).policy().keepsAll()).isTrue();
  }

  @Test
  void aDeleteOfAControllerWhoseClockWasAheadIsNoYoungerThanTheTakeover() throws IOException {
    sendThroughSecond(DELETE, impatient);
    cluster.run(2_000);
    waiting.set(false);
    cluster.activeController().kill();
    cluster.run(15_000);
    cluster.activeController().jumpClock(Duration.ofMinutes(-2));
    var other = new Deletion(DELETE.deletion().selectors(), 0, 2);
    sendThroughSecond(
        new AdminRequest.Delete(other, DELETE.reach()), silentFor(Duration.ofSeconds(3)));
    cluster.run(1_000);
    assertThat(stored().get(Deletes.SETTING).list()).hasSize(2);
  }

  @Test
  void aLongerRetentionWhoseDeleteWaitsKeepsThatTimeClosedWhoeverLengthensItAgain()
      throws IOException {
    var week =
        new RetentionChange(
            Optional.empty(),
            Optional.of(Duration.ofDays(7).toMillis()),
            false,
            Optional.of(1_000L),
            false);
    cluster.call(new AdminRequest.ChangeRetention(week, true, false));
    cluster.run(5_000);
    cluster.world.host("s1").kill();
    ModelCluster.Pending longer = sendThroughSecond(retention(Policy.FOREVER), Requester.PATIENT);
    cluster.run(20_000);
    ModelCluster.Pending again = cluster.send(retention(Policy.FOREVER));
    cluster.activeController().kill();
    cluster.run(20_000);
    assertThat(stored().get(Retention.SETTING).policy().keepsAll()).isTrue();
    assertThat(stored().get(Deletes.SETTING).list()).hasSize(1);
    assertThat(Lapses.inForce(cluster.gateway.settings()).closed()).hasSize(1);
    assertThat(longer.reply).isNull();
    assertThat(again.reply).isNull();
  }

  @Test
  void aSilentConnectionMayCarryAnyOtherDelete() throws IOException {
    sendThroughSecond(DELETE, Requester.PATIENT);
    cluster.run(2_000);
    var other = new Deletion(List.of(Selector.of(List.of(Matcher.equal("id", "b")))), 0, 1);
    sendThroughSecond(
        new AdminRequest.Delete(other, Deletes.Reach.EVERYWHERE), silentFor(Duration.ofMinutes(1)));
    cluster.run(1_000);
    assertThat(stored().get(Deletes.SETTING).list()).hasSize(2);
  }

  @Test
  void aShorterRetentionThatTheNetworkHeldUpDoesNotFollowItsOpposite() throws IOException {
    cluster.call(retention(Policy.FOREVER));
    assertRefusedAsLate(retention(Duration.ofDays(30).toMillis()));
    assertThat(stored().get(Retention.SETTING).policy().keepsAll()).isTrue();
  }

  @Test
  void aSilentConnectionMayLengthenRetention() throws IOException {
    cluster.call(retention(Duration.ofDays(30).toMillis()));
    sendThroughSecond(retention(Policy.FOREVER), silentFor(Duration.ofMinutes(1)));
    cluster.run(2_000);
    assertThat(stored().get(Retention.SETTING).policy().keepsAll()).isTrue();
  }

  private void assertRefusedAsLate(AdminRequest request) {
    ModelCluster.Pending late = sendThroughSecond(request, silentFor(Duration.ofSeconds(20)));
    cluster.run(2_000);
    assertThat(late.reply).asString().contains("late copy");
  }

  private static Requester silentFor(Duration time) {
    return new Requester(
        "proxy", Duration.ZERO, Duration.ZERO, time, onResult -> onResult.accept(true));
  }

  @Test
  void aPauseAloneRefusesNothing() throws IOException {
    second.pause();
    ModelCluster.Pending late = sendThroughSecond(size(7), Requester.PATIENT);
    cluster.run(2_000);
    wake(second);
    assertThat(late.reply).isEqualTo(new AdminReply.Done());
    assertThat(stored().get(SIZE)).isEqualTo(7);
  }

  @Test
  void aConfirmationThatComesLateCountsForNothing() throws IOException {
    cluster.world.network().delay("g2", ControlMessage.Confirmed.class, Duration.ofSeconds(5));
    sendThroughSecond(size(7), impatient);
    cluster.run(100);
    waiting.set(false);
    cluster.call(size(5));
    cluster.run(15_000);
    assertThat(stored().get(SIZE)).isEqualTo(5);
  }

  @Test
  void aChangeThatIsRepeatedToTheNextControllerIsMadeOnce() throws IOException {
    cluster
        .world
        .network()
        .addFilter(
            (_, to, message) -> !to.equals("g2") || !(message instanceof ControlMessage.Answer));
    sendThroughSecond(size(7), Requester.PATIENT);
    cluster.run(1_000);
    assertThat(stored().get(SIZE)).isEqualTo(7);
    cluster.call(size(5));
    cluster.activeController().kill();
    cluster.run(5_000);
    assertThat(stored().get(SIZE)).isEqualTo(5);
  }

  @Test
  void soIsOneThatManyOthersHaveFollowed() throws IOException {
    cluster
        .world
        .network()
        .addFilter(
            (_, to, message) -> !to.equals("g2") || !(message instanceof ControlMessage.Answer));
    sendThroughSecond(size(7), Requester.PATIENT);
    cluster.run(1_000);
    for (long size = 100; size <= 200; size++) {
      cluster.send(size(size));
    }
    cluster.run(1_000);
    long last = stored().get(SIZE);
    cluster.activeController().kill();
    cluster.run(5_000);
    assertThat(stored().get(SIZE)).isEqualTo(last).isNotEqualTo(7);
  }

  @Test
  void theSettingsDoNotGrowWithCallsThatWereAnswered() throws IOException {
    cluster.call(size(1));
    int bytes = stored().values().get("calls").length;
    for (long size = 2; size <= 50; size++) {
      cluster.call(size(size));
    }
    assertThat(stored().values().get("calls").length).isLessThan(bytes + 8);
  }

  @Test
  void aDeleteWithAClientsIdIsMadeOnceThroughAnyGatewayAndNeverRefusedAsLate() throws IOException {
    var named = new AdminRequest.Delete(DELETE.deletion(), DELETE.reach(), 17);
    cluster.send(named);
    cluster.run(2_000);
    cluster.activeController().kill();
    ModelCluster.Pending copy = sendThroughSecond(named, silentFor(Duration.ofSeconds(20)));
    cluster.run(5_000);
    assertThat(String.valueOf(copy.reply)).doesNotContain("Failed");
    assertThat(stored().get(Deletes.SETTING).list()).hasSize(1);

    cluster.send(new AdminRequest.Delete(DELETE.deletion(), DELETE.reach(), 19));
    cluster.run(1_000);
    assertThat(stored().get(Deletes.SETTING).list()).hasSize(2);
  }

  @Test
  void aControllerThatLosesTheSettingsToADeposedOneTakesThemBack() throws IOException {
    SettingsStore.update(
        cluster.world.store(), old -> old.with(SettingsClaim.SETTING, SettingsClaim.of(1)));
    assertThat(cluster.call(size(7))).isEqualTo(new AdminReply.Done());
    assertThat(stored().get(SIZE)).isEqualTo(7);
  }

  private ModelCluster.Pending sendThroughSecond(AdminRequest request, Requester requester) {
    var pending = new ModelCluster.Pending();
    long sentNanos = cluster.world.nowNanos();
    second.post(
        () -> {
          Requester held =
              requester.heldFor(Duration.ofNanos(cluster.world.nowNanos() - sentNanos));
          cluster.gateways.get("g2").call(request, held, reply -> pending.reply = reply);
        });
    return pending;
  }

  private void wake(SimHost host) {
    host.resume();
    cluster.run(12_000);
  }

  private ClusterSettings stored() throws IOException {
    return SettingsStore.load(cluster.world.store());
  }

  private static AdminRequest size(long value) {
    return AdminRequest.Configure.of(SIZE, value);
  }

  private static AdminRequest retention(long periodMillis) {
    return new AdminRequest.ChangeRetention(RetentionChange.period(periodMillis), true, false);
  }
}
