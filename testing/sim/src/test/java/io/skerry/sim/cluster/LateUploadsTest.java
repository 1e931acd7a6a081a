package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.WriteResult;
import io.skerry.rows.BatchBuilder;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.services.StorageSettings;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No delete is listed as purged while the store may yet apply an upload with its points. */
final class LateUploadsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration WINDOW = Duration.ofSeconds(150);
  private static final String CUSTOMER = "the-customer-who-left";

  /** What happens between the upload and the delete. */
  enum Event {
    NOTHING,
    MOVE,
    SPLIT,
    CRASH,
    STOP,
    CRASH_AND_FORGET,
    DRAIN_AND_FORGET,
    TAKEOVER
  }

  /** No purge reaches their disks. */
  private final List<String> forgotten = new ArrayList<>();

  private SimCluster cluster;
  private SimWorld world;
  private Operator operator;

  @ParameterizedTest
  @EnumSource
  void anUploadThatTimedOutIsWaitedFor(Event event) {
    start(1);
    checkUploadsThatLandLast(true, List.of(event));
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "CRASH_AND_FORGET"})
  void soIsWhateverACrashedNodeMayHaveSent(Event event) {
    start(1);
    checkUploadsThatLandLast(false, List.of(event));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void whateverFollowsIt(long seed) {
    start(seed);
    List<Event> events = List.of(Event.values());
    checkUploadsThatLandLast(true, List.of(world.pick(events), world.pick(events)));
  }

  @ParameterizedTest
  @EnumSource(names = {"NOTHING", "MOVE", "SPLIT", "STOP", "TAKEOVER"})
  void withNoUploadInDoubtAPurgeDoesNotWait(Event event) {
    start(1);
    write(CUSTOMER);
    operator.flush(PATIENCE);
    cause(event);
    erase();
    long beganNanos = world.nowNanos();
    assertThat(call(new AdminRequest.Purge())).isEqualTo(new AdminReply.Done());
    assertThat(Duration.ofNanos(world.nowNanos() - beganNanos)).isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void norAfterACleanStopAndAStartWhileTheStoreFails() {
    start(1);
    write(CUSTOMER);
    operator.flush(PATIENCE);
    SimHost leader = operator.posts().regionLeaders().getFirst();
    stop(leader);
    world.store().cutOff(leader.id(), true);
    restart(leader);
    world.store().cutOff(leader.id(), false);
    world.runFor(Duration.ofSeconds(20));
    erase();
    assertThat(call(new AdminRequest.Purge())).isEqualTo(new AdminReply.Done());
  }

  @Test
  void uploadsThatKeepTimingOutDoNotHoldAPurgeUpForGood() {
    start(1);
    world.store().setRepeatedPuts(_ -> true);
    write(CUSTOMER);
    erase();
    call(new AdminRequest.Purge());
    for (int round = 0; round < 17; round++) {
      write("another");
      operator.flush(PATIENCE);
      world.runFor(Duration.ofSeconds(10));
    }
    assertThat(isPurged()).isTrue();
  }

  /** The store applies all the uploads again, just before their time is up. */
  private void checkUploadsThatLandLast(boolean timesOut, List<Event> events) {
    write(CUSTOMER);
    write("another");
    world.store().setRepeatedPuts(_ -> timesOut);
    long lastNanos = world.nowNanos() + WINDOW.toNanos();
    operator.flush(PATIENCE);
    SimStore sent = world.store().copy();
    events.forEach(this::cause);
    // A child's first manifests name its parent's files.
    if (timesOut) {
      copyUploads(world.store(), sent);
    }
    world.store().setRepeatedPuts(_ -> false);
    erase();
    assertThat(call(new AdminRequest.Purge())).asString().contains("may yet apply");

    world.runFor(Duration.ofNanos(lastNanos - world.nowNanos()).minusSeconds(1));
    assertThat(isPurged()).as("after %s", events).isFalse();
    copyUploads(sent, world.store());
    assertThat(cluster.placesThatHold(CUSTOMER)).isNotEmpty();
    operator.await(
        new AdminRequest.ListDeletes(),
        PATIENCE,
        reply -> reply instanceof AdminReply.DeleteList listing && listing.lingering().isEmpty());
    assertThat(cluster.placesThatHold(CUSTOMER))
        .allMatch(place -> forgotten.stream().anyMatch(node -> place.startsWith(node + "/")));
    assertThat(cluster.placesThatHold("another")).anyMatch(ObjectKeys::isData);
  }

  private static void copyUploads(SimStore from, SimStore to) {
    for (String folder : List.of("regions/", "manifests/")) {
      from.list(folder).forEach(key -> to.put(key, Slice.of(from.get(key).orElseThrow())));
    }
  }

  private void cause(Event event) {
    SimHost leader = operator.posts().regionLeaders().getFirst();
    int region =
        ((AdminReply.Regions) call(new AdminRequest.ListRegions())).regions().getFirst().id();
    switch (event) {
      case NOTHING -> {}
      case MOVE -> insist(new AdminRequest.Move(region, ""));
      case SPLIT -> insist(new AdminRequest.Split(region));
      case CRASH -> restart(leader);
      case STOP -> {
        stop(leader);
        restart(leader);
      }
      case CRASH_AND_FORGET -> forget(leader);
      case DRAIN_AND_FORGET -> {
        insist(new AdminRequest.Drain(leader.id()));
        forget(leader);
      }
      case TAKEOVER -> world.hosts(Role.CONTROLLER).forEach(this::restart);
    }
    write("another");
  }

  private void stop(SimHost host) {
    var handedOver = new AtomicBoolean();
    host.post(() -> cluster.node(host).prepareToStop(() -> handedOver.set(true)));
    world.await("the hand-over", PATIENCE, handedOver::get);
  }

  private void restart(SimHost host) {
    host.kill();
    cluster.start(host);
    world.runFor(Duration.ofSeconds(5));
  }

  private void forget(SimHost host) {
    host.kill();
    insist(new AdminRequest.Forget(host.id()));
    forgotten.add(host.id());
  }

  private void start(long seed) {
    cluster = new SimCluster(seed, new Shape(3, 4, 1, 1, 1, 1, 0, 1 << 20, 0));
    cluster.setDeletionDelay(StorageSettings.defaults().deletionDelay());
    world = cluster.world();
    operator = new Operator(cluster);
    world.store().setPutWindow(WINDOW);
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
  }

  private boolean isPurged() {
    var listing = (AdminReply.DeleteList) call(new AdminRequest.ListDeletes());
    return listing.deletes().purgedThrough() > 0 && listing.lingering().isEmpty();
  }

  private void erase() {
    Selector selector = Selector.of(List.of(Matcher.equal("a", CUSTOMER)));
    insist(
        new AdminRequest.Delete(
            new Deletion(List.of(selector), Long.MIN_VALUE, Long.MAX_VALUE),
            Deletes.Reach.EVERYWHERE,
            1));
  }

  private void write(String customer) {
    BatchBuilder points = new BatchBuilder();
    for (int device = 0; device < 8; device++) {
      points.point("kw", Map.of("a", customer, "d", "" + device), Writers.NOW_NANOS, 1.5);
    }
    Slice batch = points.build();
    List<WriteResult> results = new ArrayList<>();
    SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
    gateway.host().post(() -> gateway.node().write(batch, results::add));
    world.await("a write", PATIENCE, () -> results.contains(new WriteResult.Stored()));
  }

  private void insist(AdminRequest request) {
    operator.await(request, PATIENCE, reply -> !(reply instanceof AdminReply.Failed));
  }

  private AdminReply call(AdminRequest request) {
    List<AdminReply> replies = new ArrayList<>();
    operator.call(request, replies::add);
    world.await("an answer", PATIENCE, () -> !replies.isEmpty());
    return replies.getFirst();
  }
}
