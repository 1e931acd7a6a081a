package io.skerry.gateway;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.control.SettingsLease;
import io.skerry.control.wire.ControlMessage;
import io.skerry.gateway.Rig.Sent;
import io.skerry.gateway.WriteResult.InDoubt;
import io.skerry.gateway.WriteResult.Refused;
import io.skerry.gateway.WriteResult.Stored;
import io.skerry.testkit.SimHost;
import io.skerry.write.NodeClock;
import io.skerry.write.Room;
import io.skerry.write.WriteMessage;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two writes wait for a dead node, and one that the gateway has never heard takes over. */
class SuspensionTest {
  private static final long SUSPENSION_NANOS = ofSeconds(33).toNanos();

  private static final class Witness implements Network.Receiver<ControlMessage> {
    final NodeContext context;
    final Network.Channel<ControlMessage> channel;
    long aheadNanos;
    boolean silent;

    Witness(NodeContext context) {
      this.context = context;
      channel = context.network().open(ControlMessage.PROTOCOL, this);
    }

    @Override
    public void onMessage(Address from, ControlMessage message) {
      if (!silent && message instanceof ControlMessage.AskWitness asked) {
        long clockNanos = context.loop().wallMillis() * 1_000_000 + aheadNanos;
        channel.send(
            from,
            new ControlMessage.Testimony(
                asked.incarnation(), asked.askedAfterNanos(), Optional.empty(), clockNanos));
      }
    }
  }

  private final Rig rig = new Rig(1, GatewaySettings.defaults());
  private List<Witness> witnesses;
  private FakeStorage heir;
  private Sent admitted;
  private Sent waiting;

  @BeforeEach
  void writeToADeadNode() {
    nameWitnesses("l1", "l2", "l3");
    rig.world.runFor(ofSeconds(3));
    rig.hosts.getFirst().pause();
    admitted = rig.write(0);
    rig.world.runFor(ofSeconds(1));
    rig.hosts.getFirst().kill();
    rig.world.runFor(ofSeconds(1));
    waiting = rig.write(0);
  }

  /** To a gateway that was suspended, the clocks of other machines have leapt. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void neitherIsStoredAfterASuspension(int onOtherMachines) {
    leap(onOtherMachines);
    takeOver();
    assertNeitherIsStored();
    assertThat(admitted.took).isLessThan(ofSeconds(5));
  }

  @Test
  void norIfTheWitnessesAreSlowToSaySo() {
    leap(3);
    witnesses.forEach(witness -> witness.silent = true);
    takeOver();
    rig.hosts.getLast().jumpClock(ofSeconds(33));
    rig.world.runFor(ofSeconds(2));
    witnesses.forEach(witness -> witness.silent = false);
    assertNeitherIsStored();
  }

  @Test
  void norIfTheyAreSlowAndTheNewNodeIsBehind() {
    leap(3);
    witnesses.forEach(witness -> witness.silent = true);
    takeOver();
    heir.behindMillis = 27_000;
    rig.world.runFor(ofSeconds(2));
    witnesses.forEach(witness -> witness.silent = false);
    assertNeitherIsStored();
  }

  @Test
  void norIfTheNodeHasRestarted() {
    leap(3);
    start(rig.hosts.getFirst());
    assertNeitherIsStored();
  }

  @Test
  void norIfTheWitnessesAreNewToo() {
    nameWitnesses("l4", "l5", "l6");
    leap(3);
    rig.world.runFor(ofSeconds(1));
    takeOver();
    assertNeitherIsStored();
  }

  @Test
  void oneWrongClockIsNoSuspension() {
    leap(1);
    takeOver();
    assertThat(rig.await(admitted)).isInstanceOf(Stored.class);
    assertThat(rig.await(waiting)).isInstanceOf(Stored.class);
  }

  @Test
  void norIsTheWitnessesSilenceIfTheNewNodesWallClockAgrees() {
    witnesses.forEach(witness -> witness.silent = true);
    takeOver();
    assertThat(rig.await(admitted)).isInstanceOf(Stored.class);
    assertThat(rig.await(waiting)).isInstanceOf(Stored.class);
  }

  @Test
  void norIsANodeThatRestartsWithALaterClock() {
    start(rig.hosts.getFirst());
    rig.hosts.getFirst().jumpClock(ofSeconds(60));
    assertThat(rig.await(admitted)).isInstanceOf(Stored.class);
    assertThat(rig.await(waiting)).isInstanceOf(Stored.class);
  }

  @Test
  void norIsAStepOfAWallClockOrAReplyThatWasHeldUpOrARestart() {
    NodeClock clock = new NodeClock();
    clock.heard(reply(1, 900, 0), 0);
    assertThat(clock.heard(reply(1, 901, 61), ofSeconds(1).toNanos())).isFalse();
    assertThat(clock.heard(reply(1, 902, 62), ofSeconds(12).toNanos())).isFalse();
    assertThat(clock.heard(reply(1, 913, 73), ofSeconds(13).toNanos())).isFalse();
    assertThat(clock.heard(reply(2, 5000, 95), ofSeconds(35).toNanos())).isFalse();
  }

  @Test
  void aLeaseThatSeemsHeldIsConfirmedOnlyByANewAnswer() {
    SettingsLease lease = rig.gateway.controlLink().lease();
    AtomicInteger confirmed = new AtomicInteger();
    lease.confirm(confirmed::incrementAndGet);
    rig.world.await("the witnesses", ofMillis(50), () -> confirmed.get() == 1);

    witnesses.forEach(witness -> witness.silent = true);
    lease.confirm(confirmed::incrementAndGet);
    rig.world.runFor(ofMillis(50));
    lease.confirm(confirmed::incrementAndGet);
    assertThat(lease.held()).isTrue();
    assertThat(confirmed).hasValue(1);
    rig.world.await("the store", ofSeconds(1), () -> confirmed.get() == 3);
  }

  @Test
  void aConfirmationOutlastsTheSlowLoadThatBeganBeforeIt() throws IOException {
    SettingsLease lease = rig.gateway.controlLink().lease();
    AtomicInteger confirmed = new AtomicInteger();
    witnesses.forEach(witness -> witness.silent = true);
    var _ = SettingsStore.update(rig.world.store(), settings -> settings);
    rig.world.store().delayGets(_ -> true, ofSeconds(4));
    for (int read = 0; read < 20; read++) {
      lease.confirm(confirmed::incrementAndGet);
      rig.world.runFor(ofMillis(500));
    }
    rig.world.runFor(ofSeconds(10));
    assertThat(confirmed).hasValue(20);
  }

  @Test
  void aStorageNodesLeapEndsTheLease() {
    SettingsLease lease = rig.gateway.controlLink().lease();
    rig.hosts.getLast().jumpClock(ofSeconds(33));
    rig.write(1);

    rig.world.await("its end", ofSeconds(1), () -> !lease.held());
    rig.world.await("its renewal", ofMillis(50), lease::held);
  }

  private static WriteMessage.Reply reply(long incarnation, long seconds, long wallSeconds) {
    Room room = new Room(incarnation, 0, 0, List.of(), 0);
    long nanos = ofSeconds(seconds).toNanos();
    return new WriteMessage.Reply(
        0,
        1,
        Slice.EMPTY,
        List.of(),
        room,
        nanos,
        1,
        true,
        true,
        List.of(),
        wallSeconds * 1000,
        Slice.EMPTY);
  }

  private void assertNeitherIsStored() {
    assertThat(rig.await(admitted)).isInstanceOf(InDoubt.class);
    assertThat(rig.await(waiting)).isInstanceOf(Refused.class);
    assertThat(rig.await(rig.write(0))).isInstanceOf(Stored.class);
    assertThat(rig.rowsStored(admitted, 0) + rig.rowsStored(waiting, 0)).isZero();
  }

  private void nameWitnesses(String... ids) {
    witnesses =
        Stream.of(ids).map(id -> rig.world.addHost(Role.LOG, id).start(Witness::new)).toList();
    rig.witnesses = witnesses.stream().map(it -> it.context.self().address()).toList();
  }

  private void leap(int count) {
    witnesses.subList(0, count).forEach(witness -> witness.aheadNanos = SUSPENSION_NANOS);
  }

  private void takeOver() {
    rig.hosts.add(rig.world.addHost(Role.STORAGE, "s2"));
    start(rig.hosts.getLast());
    rig.move(0, 2);
    rig.announce(0);
  }

  private void start(SimHost host) {
    heir = host.start(started -> new FakeStorage(started, rig.regions));
    heir.keepsDeadlines = true;
  }
}
