package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.control.wire.RegionOrder;
import io.skerry.logclient.Checkpoint;
import io.skerry.lsm.LsmSettings;
import io.skerry.query.node.RegionSource;
import io.skerry.series.SeriesSnapshot;
import io.skerry.storage.data.Buffer;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.region.Leader;
import io.skerry.storage.region.Region;
import io.skerry.storage.services.LocalFile;
import io.skerry.storage.services.MemoryBudget;
import io.skerry.storage.services.StorageSettings;
import io.skerry.testkit.FakeLog;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** Storage nodes s1 to s3, a model log and a sender, with the test as their controller. */
final class Rig {
  /** For tests that count files or manifests: the senders' day never ends, so nothing settles. */
  static final StorageSettings UNSETTLED =
      StorageSettings.tiny().withLsm(LsmSettings.tiny().withDay(Duration.ofDays(70 * 365)));

  static final Duration PATIENCE = Duration.ofSeconds(20);

  final SimWorld world;
  final FakeLog log;
  final Sender sender;
  private final StorageSettings settings;
  private final Map<String, StorageNode> nodes = new HashMap<>();
  private boolean writing;

  Rig(long seed, int regions) {
    this(seed, regions, StorageSettings.tiny());
  }

  Rig(long seed, int regions, StorageSettings settings) {
    this.settings = settings;
    world = new SimWorld(seed, SimWorld.spec(regions, 1, 3));
    log = FakeLog.start(world);
    for (String id : List.of("s1", "s2", "s3")) {
      world.addHost(Role.STORAGE, id);
      start(id);
    }
    sender = addSender(1);
    for (int region = 0; region < regions; region++) {
      lead("s1", region);
    }
    // Time for the sender to read the leader's clock.
    runMillis(2);
  }

  Sender addSender(long generation) {
    return world
        .addHost(Role.GATEWAY, "g" + generation)
        .start(context -> new Sender(context, generation));
  }

  void start(String id) {
    nodes.put(id, host(id).start(context -> new StorageNode(context, settings)));
  }

  /** Starts all nodes again at a format level, and has s1 lead region 0. */
  void restartAt(int formatLevel) {
    for (String id : List.of("s1", "s2", "s3")) {
      host(id).setFormatLevel(formatLevel);
      host(id).kill();
      start(id);
    }
    lead("s1", 0);
    runMillis(2);
  }

  SimHost host(String id) {
    return world.host(id);
  }

  Address address(String id) {
    return host(id).info().address();
  }

  StorageNode node(String id) {
    return nodes.get(id);
  }

  MemoryBudget memory(String id) {
    return node(id).services().memory();
  }

  double metric(String id, String name) {
    return host(id).metrics().sum("skerry_storage_" + name);
  }

  void order(String id, RegionOrder order) {
    StorageNode node = node(id);
    host(id).post(() -> node.orders().onOrder(order));
  }

  String owner(int region) {
    return log.state(region).owner().node();
  }

  boolean leads(String id, int region) {
    Region open = node(id).regions().get(region);
    Leader leader = open == null ? null : open.openLeader();
    return host(id).running() && leader != null && leader.epoch() == log.state(region).epoch();
  }

  /** Takes a region by force, as in a failover. */
  void lead(String id, int region) {
    order(id, new RegionOrder.Lead(region, log.state(region).epoch() + 1, Optional.empty()));
    awaitLeader(id, region);
  }

  RegionOrder.Lead takeOver(int region) {
    var state = log.state(region);
    return new RegionOrder.Lead(region, state.epoch() + 1, Optional.of(state.owner().address()));
  }

  void move(int region, String to) {
    String from = owner(region);
    order(to, takeOver(region));
    awaitLeader(to, region);
    order(from, new RegionOrder.Drop(region));
  }

  void awaitLeader(String id, int region) {
    await(id + " to lead region " + region, () -> leads(id, region));
    long epoch = log.state(region).epoch();
    host("g1").post(() -> sender.route(region, epoch, address(id)));
  }

  void await(String what, BooleanSupplier condition) {
    world.await(what, PATIENCE, condition);
  }

  void runMillis(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  /** Writes parts and waits for their acknowledgements. */
  void write(int region, int parts, int padding) {
    for (int i = 0; i < parts; i++) {
      long before = sender.acknowledged(region);
      host("g1").post(() -> sender.write(region, padding));
      await("an acknowledgement", () -> sender.acknowledged(region) > before && sender.idle());
    }
  }

  /** Runs a step on the sender's loop at this period, until {@link #stopWriting}. */
  void keepWriting(int periodMillis, Runnable step) {
    writing = true;
    repeat(Duration.ofMillis(periodMillis), step);
  }

  private void repeat(Duration period, Runnable step) {
    if (writing) {
      host("g1").post(step);
      world.after(period, () -> repeat(period, step));
    }
  }

  void stopWriting() {
    writing = false;
    runMillis(20);
    await("all parts to be acknowledged", sender::idle);
  }

  void askToFlush(int region) {
    StorageNode leader = node(owner(region));
    host(owner(region)).post(() -> leader.orders().onFlushWanted(region, Long.MAX_VALUE));
  }

  void flush(int region) {
    long last = log.state(region).nextSequence() - 1;
    askToFlush(region);
    await("a checkpoint", () -> log.state(region).checkpoint().sequence() >= last);
  }

  Optional<SeriesSnapshot> pin(String id, int region, boolean followerWillDo) {
    List<RegionSource.Answer> answers = new ArrayList<>();
    RegionSource source = node(id).regionSource();
    host(id).post(() -> source.pin(new int[] {region}, followerWillDo, answers::addAll));
    await("an answer to a read", () -> !answers.isEmpty());
    return answers.getFirst() instanceof RegionSource.Pinned pinned
        ? Optional.of(pinned.snapshot())
        : Optional.empty();
  }

  /** How many of the sender's parts a node shows; empty if it will not answer. */
  Optional<Long> read(String id, int region, boolean followerWillDo) {
    return pin(id, region, followerWillDo)
        .map(
            snapshot -> {
              try (snapshot) {
                return Content.parts(snapshot, sender);
              }
            });
  }

  Manifest manifest(int region) {
    Checkpoint checkpoint = log.state(region).checkpoint();
    try {
      return checkpoint.version() == 0
          ? Manifest.empty(region)
          : Manifest.load(world.store(), region, checkpoint);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The committed manifest and the files it lists. */
  List<String> listedObjects(int region) {
    List<String> keys = new ArrayList<>();
    keys.addAll(manifest(region).objects());
    if (log.state(region).checkpoint().version() > 0) {
      keys.add(log.state(region).checkpoint().key());
    }
    return keys;
  }

  List<String> storedObjects(int region) {
    try {
      return ObjectKeys.list(world.store(), world.cluster(), region);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The leader shows every part written. Last-write-wins would hide a part applied twice, so this
   * also checks that the buffers and local files hold exactly the parts that the stored files do
   * not.
   */
  void assertWhole(int region) {
    String id = owner(region);
    long written = sender.written(region);
    assertThat(read(id, region, false)).contains(written);
    assertThat(storedObjects(region)).containsAll(listedObjects(region));
    RegionData data = node(id).regions().get(region).data();
    var files = node(id).services().files();
    var buffers = data.buffers().all().stream().map(Buffer::snapshot).toList();
    var local = data.buffers().files().stream().map(LocalFile::info).toList();
    try (var flushed = files.view(data.manifest().files(), List.of(), Long.MIN_VALUE, () -> {});
        var buffered = files.view(local, buffers, Long.MIN_VALUE, () -> {})) {
      assertThat(Content.values(buffered, "left", sender))
          .isEqualTo(LongStream.rangeClosed(Content.parts(flushed, sender) + 1, written).toArray());
    }
  }
}
