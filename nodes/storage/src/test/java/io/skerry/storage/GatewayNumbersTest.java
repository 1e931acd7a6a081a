package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Network;
import io.skerry.rows.HashedRows;
import io.skerry.rows.Numbering;
import io.skerry.storage.services.StorageSettings;
import io.skerry.testkit.SimHost;
import io.skerry.write.NodeClock;
import io.skerry.write.NumberAnswer;
import io.skerry.write.NumberRequest;
import io.skerry.write.NumberedFrameWriter;
import io.skerry.write.TablePrefix;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a leader tells gateways of its table's numbers, and which of theirs it takes. */
class GatewayNumbersTest {
  private static final int TABLE_TEXTS = 100;

  private final Rig rig =
      new Rig(
          1,
          1,
          StorageSettings.tiny()
              .withWriteBufferBytes(1 << 20)
              .withFlushAge(Duration.ofHours(1))
              .withTableTexts(TABLE_TEXTS));
  private final SimHost host = rig.world.addHost(Role.GATEWAY, "other");
  private final List<WriteMessage.Reply> replies = new ArrayList<>();
  private LongSupplier nowNanos;
  private final Network.Channel<WriteMessage> channel =
      host.start(
          context -> {
            nowNanos = context.loop()::nowNanos;
            return context
                .network()
                .open(WriteMessage.PROTOCOL, (_, reply) -> replies.add((WriteMessage.Reply) reply));
          });
  private final Set<String> written = new TreeSet<>();

  /** While it alone writes, its numbers are the table's too. */
  private Numbering own = new Numbering();

  private boolean usesTables = true;
  private long cut;

  @Test
  void numbersOutliveAMoveAndAFailoverOnceTheNewLeaderHasConfirmedThem() {
    NumberAnswer told = ask(TablePrefix.NONE, 10);
    assertThat(IntStream.range(0, 11).map(told::number))
        .containsExactlyElementsOf(IntStream.range(0, 11).boxed().toList());
    Numbering learned = own;
    writeByAnotherGateway(50, 60);

    for (String next : List.of("s2", "s3")) {
      if (next.equals("s2")) {
        rig.move(0, next);
      } else {
        rig.host("s2").losePower();
        rig.lead(next, 0);
      }
      assertAllShow();
      assertThat(isTaken(told.numbering(), 10)).isFalse();

      NumberAnswer confirmed = ask(told.table(), 1);
      assertThat(confirmed.request().known()).isEqualTo(told.table());
      own = learned;
      assertThat(isTaken(confirmed.numbering(), 10)).isTrue();
    }
    assertAllShow();
  }

  @Test
  void aPrefixThatTheTableDoesNotBeginWithIsNotConfirmed() {
    TablePrefix told = ask(TablePrefix.NONE, 10).table();
    writeByAnotherGateway(50, 60);
    rig.move(0, "s2");
    assertAllShow();

    for (TablePrefix other :
        List.of(
            new TablePrefix(told.table() + 1, told.count(), told.checksum()),
            new TablePrefix(told.table(), told.count() + 1, told.checksum()),
            new TablePrefix(told.table(), told.count() + 100, told.checksum()),
            new TablePrefix(told.table(), told.count(), told.checksum() + 1))) {
      assertThat(ask(other, 1).request().known()).isEqualTo(TablePrefix.NONE);
    }
  }

  @Test
  void aTableThatPassedItsLimitWhileItWasLoadedIsNotContinued() {
    writeByAnotherGateway(0, TABLE_TEXTS - 5);
    rig.flush(0);
    rig.world.store().delayGets(key -> key.endsWith(".table"), Duration.ofSeconds(1));
    rig.host("s1").losePower();
    rig.lead("s2", 0);
    writeByAnotherGateway(200, 220);
    assertAllShow();

    own = new Numbering();
    Slice tags = Slice.of(new byte[NumberRequest.TAG_BYTES * 2]);
    assertThat(send(0, 1, List.of(new NumberRequest(TablePrefix.NONE, tags)))).isTrue();
    assertThat(replies).allMatch(reply -> reply.numbers().length() == 0);

    rig.flush(0);
    assertThat(ask(TablePrefix.NONE, 10).table().count()).isEqualTo(11);
    rig.host("s2").losePower();
    rig.lead("s3", 0);
    assertAllShow();
  }

  @Test
  void aNewTableTakesNoNumbersOfTheLast() {
    NumberAnswer told = ask(TablePrefix.NONE, 10);
    restartTable();
    writeByAnotherGateway(50, 70);

    assertThat(isTaken(told.numbering(), 10)).isFalse();
    assertThat(ask(told.table(), 1).request().known()).isEqualTo(TablePrefix.NONE);
    assertAllShow();
  }

  @Test
  void aGatewayOfTheLastReleaseGoesOnWithNumbersOfItsOwn() {
    usesTables = false;
    writeByAnotherGateway(5, 60);
    assertThat(isTaken(0, 10)).isTrue();
    assertThat(isTaken(1, 20)).isTrue();
    assertThat(isTaken(2, 20)).isTrue();
    assertThat(isTaken(1, 20)).as("a numbering that began at another cut").isFalse();

    restartTable();
    assertThat(isTaken(4, 20)).isFalse();
    assertAllShow();
  }

  private void restartTable() {
    var leader = rig.node("s1").regions().get(0).openLeader();
    rig.host("s1").post(leader::restartTable);
    rig.await("a new table", () -> leader.restartedAt() > 0 && !leader.restartsTable());
    assertThat(replies.stream().flatMap(reply -> reply.notices().stream()))
        .contains(new WriteMessage.Renumber(0));
  }

  /** Sends a part that stands alone. */
  private NumberAnswer ask(TablePrefix known, int devices) {
    own = new Numbering();
    Slice tags = Slice.of(new byte[NumberRequest.TAG_BYTES * (1 + devices)]);
    assertThat(send(0, devices, List.of(new NumberRequest(known, tags)))).isTrue();
    return replies.stream()
        .flatMap(reply -> NumberAnswer.readAll(reply.numbers()).stream())
        .findFirst()
        .orElseThrow();
  }

  private boolean isTaken(int numbering, int devices) {
    return send(numbering, devices, List.of());
  }

  private boolean send(int numbering, int devices, List<NumberRequest> requests) {
    var clock = new NodeClock();
    exchange(new WriteMessage.Probe(1, 1, new int[0]));
    clock.heard(replies.getLast(), nowNanos.getAsLong());

    HashedRows rows = HashedRows.of(Devices.batch(++cut, IntStream.range(0, devices).toArray()));
    var frame = new NumberedFrameWriter();
    frame.beginPart(0, 0, devices, 1, numbering, own.count());
    own.write(rows, 0, devices, frame.definitions(), frame.rows());
    requests.forEach(frame::ask);
    frame.endPart();
    long now = nowNanos.getAsLong();
    exchange(
        new WriteMessage.Numbered(
            new WriteMessage.Frame(
                1,
                1,
                cut,
                clock.noLaterThan(now + Rig.PATIENCE.toNanos(), now),
                Slice.EMPTY,
                frame.parts(),
                false,
                1,
                false,
                usesTables,
                frame.requests())));
    boolean taken =
        replies.stream().noneMatch(reply -> reply.notices().contains(new WriteMessage.Wait(0)));
    for (int device = 0; taken && device < devices; device++) {
      written.add(Devices.point(device, cut));
    }
    return taken;
  }

  private void exchange(WriteMessage message) {
    replies.clear();
    host.post(() -> channel.send(rig.address(rig.owner(0)), message));
    rig.runMillis(100);
  }

  private void writeByAnotherGateway(int from, int to) {
    long before = rig.sender.acknowledged(0);
    IntStream.range(from, to).forEach(device -> written.add(Devices.point(device, 1000)));
    rig.host("g1")
        .post(() -> rig.sender.write(0, Devices.batch(1000, IntStream.range(from, to).toArray())));
    rig.await("an acknowledgement", () -> rig.sender.acknowledged(0) > before);
  }

  private void assertAllShow() {
    assertThat(Devices.shownBy(rig, rig.owner(0))).isEqualTo(written);
  }
}
