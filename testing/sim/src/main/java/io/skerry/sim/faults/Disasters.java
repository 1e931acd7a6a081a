package io.skerry.sim.faults;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.log.ForcedRecovery;
import io.skerry.log.state.ReplayQuestion;
import io.skerry.logclient.ManifestKey;
import io.skerry.series.retention.Deletes;
import io.skerry.sim.cluster.Clients;
import io.skerry.sim.cluster.Operator;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.RecoveryBaseline;
import io.skerry.storage.backup.Restore;
import io.skerry.storage.backup.Workforce;
import io.skerry.storage.manifest.Holds;
import io.skerry.storage.manifest.KeptTables;
import io.skerry.storage.manifest.StoredManifest;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import io.skerry.testkit.WatchedStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Losses that the log cannot survive, under load and moves, and the runbook's ways out of them. */
public final class Disasters {
  private static final Logger LOG = LoggerFactory.getLogger(Disasters.class);
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  /** Longer than any message or failed upload takes to arrive. */
  private static final Duration QUIET = Duration.ofSeconds(10);

  private static final int LONGEST_STALL_SECONDS = 12;

  /**
   * Tiny files are flushed nearly as fast as a slow backup copies them, so each region takes longer
   * than the one before. With no bound, a run with twenty regions would take hours.
   */
  private static final Duration LONGEST_SLOW_SPELL = Duration.ofMinutes(1);

  private final SimCluster cluster;
  private final SimWorld world;
  private final Clients clients;
  private final Operator operator;
  private final LongConsumer onLoss;

  /** Tells {@code onLoss} when only the writes acknowledged before some moment need survive. */
  public Disasters(SimCluster cluster, Clients clients, Operator operator, LongConsumer onLoss) {
    this.cluster = cluster;
    this.clients = clients;
    this.operator = operator;
    this.onLoss = onLoss;
    world = cluster.world();
  }

  /** Puts every log disk back to one earlier moment. */
  public void rollBackTheLog() throws IOException {
    Chaos chaos = new Chaos(cluster, clients);
    runUpTo(4);
    Map<SimHost, SimDisk.Image> old = logDisks();
    runUpTo(4);
    chaos.heal();
    long flushedNanos = flushEveryRegion();
    runUpTo(3);
    if (world.chance(0.3)) {
      rollBackAndRepent(old);
      return;
    }
    stopEverything();
    onLoss.accept(flushedNanos);
    LOG.info("ROLL BACK every log disk");
    old.forEach((host, image) -> host.disk().restore(image));
    if (world.chance(0.2)) {
      old.keySet().forEach(host -> host.disk().wipe());
    }
    if (world.chance(0.7)) {
      world.hosts().forEach(cluster::start);
      world.runFor(QUIET);
      stopEverything();
    }
    forceEveryTopic();
  }

  /** Puts every log disk back by a few seconds, of which the store shows nothing. */
  public void rollBackBriefly() throws IOException {
    runUpTo(3);
    long flushedNanos = flushEveryRegion();
    stallUploads(world.hosts(), true);
    Map<SimHost, SimDisk.Image> old = logDisks();
    clients.writeEveryRegion(PATIENCE);
    world.hosts(Role.LOG).forEach(SimHost::losePower);
    stallUploads(world.hosts(Role.LOG), false);
    if (world.chance(0.5)) {
      if (world.chance(0.5)) {
        // Only the gateways are left as witnesses.
        world.hosts(Role.STORAGE).forEach(SimHost::losePower);
        world.hosts(Role.STORAGE).forEach(cluster::start);
      }
      rollBackAndRepent(old);
      stallUploads(world.hosts(), false);
    } else {
      rollBackWhileTheWritersSleep(old, flushedNanos);
      onLoss.accept(flushedNanos);
      forceEveryTopic();
    }
  }

  /**
   * Every log disk is missing, and the topics are forced on. Then one turns up again, with entries
   * that were given up under the sequences of writes that are not flushed yet.
   */
  public void findADiskAfterAForcedRecovery() throws IOException {
    long flushedNanos = flushEveryRegion();
    world.store().failPuts(key -> key.startsWith("regions/"));
    clients.writeEveryRegion(PATIENCE);
    runUpTo(1);
    stopEverything();
    onLoss.accept(flushedNanos);
    Map<SimHost, SimDisk.Image> old = logDisks();
    old.keySet().forEach(host -> host.disk().wipe());
    forceEveryTopic();
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
    runUpTo(3);

    SimHost found = world.pick(world.hosts(Role.LOG));
    replaceLogDisks(Map.of(found, old.get(found)));
    for (int round = 0; round < 3; round++) {
      world.runFor(Duration.ofSeconds(2));
      // Each restart may pass a topic's lead to the old disk, and so the replays.
      List<SimHost> restarted = new ArrayList<>(world.hosts(Role.STORAGE));
      restarted.add(world.pick(world.hosts(Role.LOG)));
      restarted.forEach(SimHost::losePower);
      restarted.forEach(cluster::start);
    }
    world.runFor(Duration.ofSeconds(2));
    world.store().failPuts(_ -> false);
  }

  /** The log is started on old disks, and then all but one of the latest are put back. */
  public void undoARollback() {
    runUpTo(3);
    Map<SimHost, SimDisk.Image> old = logDisks();
    flushEveryRegion();
    runUpTo(3);
    old.keySet().forEach(SimHost::losePower);
    Map<SimHost, SimDisk.Image> latest = logDisks();
    replaceLogDisks(old);
    world.runFor(QUIET);
    old.keySet().forEach(SimHost::losePower);
    SimHost unlucky = world.pick(world.hosts(Role.LOG));
    latest.put(unlucky, unlucky.disk().image());
    replaceLogDisks(latest);
  }

  /** A put that fails may land all the same, but one that times out leaves no trace. */
  private void stallUploads(List<SimHost> hosts, boolean stalled) {
    hosts.forEach(host -> world.store().limitUploads(host.id(), stalled ? 1 : 0));
  }

  /**
   * With every witness silent, a topic cannot tell this from a loss of power, and must serve. Once
   * they wake it must be blocked, through a full restart too.
   */
  private void rollBackWhileTheWritersSleep(Map<SimHost, SimDisk.Image> old, long flushedNanos) {
    clients.stop();
    List<SimHost> others = world.hosts().stream().filter(host -> !old.containsKey(host)).toList();
    others.forEach(SimHost::pause);
    // The checkers start afresh, so no request that they have not seen may be on its way.
    world.runFor(Duration.ofSeconds(1));
    onLoss.accept(flushedNanos);
    LOG.info("ROLL BACK every log disk");
    old.forEach((host, image) -> host.disk().restore(image));
    old.keySet().forEach(cluster::start);
    world.runFor(Duration.ofSeconds(4));
    others.forEach(SimHost::resume);
    world.runFor(QUIET);
    stopEverything();
    stallUploads(world.hosts(), false);
    world.hosts().forEach(cluster::start);
    world.runFor(QUIET);
    if (world.hosts().stream().allMatch(cluster::ready)) {
      throw world.failure("RollbacksAreSeen: the cluster serves from a log that was rolled back");
    }
    stopEverything();
  }

  private void forceEveryTopic() throws IOException {
    force(ForcedRecovery.members(world.store(), world.cluster()), 0.5);
  }

  private void force(Map<Integer, List<String>> membersByTopic, double discardChance)
      throws IOException {
    LOG.info("FORCE topics {}", membersByTopic.keySet());
    for (Map.Entry<Integer, List<String>> topic : membersByTopic.entrySet()) {
      List<String> voters = topic.getValue().stream().limit(ClusterSpec.REPLICAS).toList();
      ForcedRecovery.force(
          world.store(),
          topic.getKey(),
          world.chance(0.7) ? voters : List.of(world.pick(voters)),
          () -> RecoveryBaseline.prepare(world.store(), world.cluster(), topic.getKey()));
    }
    long lastDelete = SettingsStore.load(world.store()).get(Deletes.SETTING).lastId();
    world.store().list("regions/").stream()
        .filter(KeptTables::isKept)
        .forEach(key -> cluster.lastDeleteByKeptTable().putIfAbsent(key, lastDelete));
    world.hosts().forEach(cluster::start);
    answerQuestions(discardChance, PATIENCE.toSeconds());
  }

  /** Looks once a second. Writes that were not flushed may be replayed or discarded. */
  private void answerQuestions(double discardChance, long secondsLeft) {
    try {
      for (ReplayQuestion question : ReplayQuestion.open(world.store()).values()) {
        List<Integer> discarded =
            question.regions().stream()
                .filter(region -> region.mayPrecedeDelete() || world.chance(discardChance))
                .map(ReplayQuestion.Region::id)
                .toList();
        LOG.info("ANSWER {} by discarding {}", question, discarded);
        question.answer(world.store(), discarded);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    if (secondsLeft > 0) {
      world.after(Duration.ofSeconds(1), () -> answerQuestions(discardChance, secondsLeft - 1));
    }
  }

  /**
   * The other nodes run on, and the right disks are put back in the end, so nothing may be lost.
   */
  private void rollBackAndRepent(Map<SimHost, SimDisk.Image> old) throws IOException {
    old.keySet().forEach(SimHost::losePower);
    Map<SimHost, SimDisk.Image> right = logDisks();
    IdleTopics idleTopics = new IdleTopics(world);
    replaceLogDisks(old);
    // A topic that served would now demote this node.
    runUpTo(4);
    world.pick(world.hosts(Role.LOG)).kill();
    world.runFor(QUIET);
    Set<Integer> wentOn = idleTopics.thatWentOn();
    replaceLogDisks(right);
    world.runFor(QUIET);
    if (!wentOn.isEmpty() && !right.keySet().stream().allMatch(cluster::ready)) {
      // For these topics the right disks were a rollback too, which takes an operator.
      stopEverything();
      Map<Integer, List<String>> members = ForcedRecovery.members(world.store(), world.cluster());
      members.keySet().retainAll(wentOn);
      force(members, 0);
    }
  }

  private void replaceLogDisks(Map<SimHost, SimDisk.Image> disks) {
    LOG.info("REPLACE the log disks of {}", disks.keySet().stream().map(SimHost::id).toList());
    disks.keySet().forEach(SimHost::losePower);
    disks.forEach((host, image) -> host.disk().restore(image));
    disks.keySet().forEach(cluster::start);
  }

  /** Loses every disk, and starts again on a store restored from a backup or from the old store. */
  public void restoreFromTheStore() throws IOException {
    world.cluster().format(world.store());
    SimStore backups = emptyStore();
    boolean fromBackup = world.chance(0.5);
    List<SimHost> twins = new ArrayList<>();
    long flushedNanos = 0;
    for (int round = world.random().nextInt(1, 3); round > 0; round--) {
      runUpTo(3);
      flushedNanos = flushEveryRegion();
      if (fromBackup) {
        damageCopies(backups);
        backUpSlowly(backups);
      }
      Chaos chaos = new Chaos(cluster, clients);
      runUpTo(5);
      chaos.heal();
      twins.addAll(chaos.twins());
    }
    // The restored objects take the old ones' place, where no process of the old cluster may live.
    twins.forEach(SimHost::losePower);
    loseAllAndRestore(fromBackup ? Optional.of(backups) : Optional.empty(), flushedNanos);
  }

  /** Restores from the backups, or with none from the cluster's own store. */
  void loseAllAndRestore(Optional<SimStore> backups, long flushedNanos) throws IOException {
    stopEverything();
    onLoss.accept(flushedNanos);
    ObjectStore source = backups.orElseGet(world.store()::copy);
    SimStore restored = emptyStore();
    restore(source, restored);
    world.store().list("").forEach(world.store()::delete);
    for (String key : restored.list("")) {
      world.store().put(key, Slice.of(restored.get(key).orElseThrow()));
    }
    world.hosts().forEach(host -> host.disk().wipe());
    world.hosts().forEach(cluster::start);
  }

  /**
   * Files are merged and deleted between its calls. In some runs one region's copy also stalls at
   * each attempt until a file of its manifest is gone, so that only a hold lets it finish.
   */
  private void backUpSlowly(SimStore backups) throws IOException {
    LOG.info("BACK UP");
    int longestMillis = world.pick(List.of(5, 50, 200));
    int stalling = world.chance(0.5) ? world.random().nextInt(world.cluster().regions()) : -1;
    List<String> listed = new ArrayList<>();
    long slowUntilNanos = world.nowNanos() + LONGEST_SLOW_SPELL.toNanos();
    ObjectStore slow =
        new WatchedStore(
            world.store(),
            key -> {
              if (world.nowNanos() < slowUntilNanos) {
                world.runFor(Duration.ofMillis(world.random().nextInt(longestMillis)));
              }
              if (listed.contains(key)) {
                stallUntilOneIsGone(listed);
                listed.clear();
              }
              ManifestKey manifest = ManifestKey.parse(key).orElse(null);
              if (manifest != null && manifest.region() == stalling && isStored(key)) {
                StoredManifest.load(world.store(), manifest)
                    .missingFrom(backups)
                    .forEach(file -> listed.add(file.name()));
              }
            });
    Backup backup = new Backup(new Copier(slow, backups, Workforce.SERIAL));
    backup.run(world.nowNanos() / 1_000_000);
    backup.prune(world.random().nextInt(1, 3));
  }

  private void stallUntilOneIsGone(List<String> files) throws IOException {
    boolean underHold =
        !Holds.list(world.store()).isEmpty() && files.stream().allMatch(this::isStored);
    for (int second = 0;
        second < LONGEST_STALL_SECONDS && files.stream().allMatch(this::isStored);
        second++) {
      world.runFor(Duration.ofSeconds(1));
    }
    boolean overruled =
        SettingsStore.load(world.store()).get(Deletes.SETTING).hastenedThrough() > 0;
    if (underHold && !overruled && !files.stream().allMatch(this::isStored)) {
      throw world.failure("HeldFilesStay: one of " + files + " was deleted under a hold");
    }
  }

  private boolean isStored(String key) {
    return world.store().get(key).isPresent();
  }

  /** Cuts some copies short, which a listing shows. The next backup must copy them again. */
  private void damageCopies(SimStore backups) {
    for (String key : backups.list("regions/")) {
      if (world.chance(0.3)) {
        LOG.info("DAMAGE the copy of {}", key);
        byte[] content = backups.get(key).orElseThrow();
        backups.put(key, new Slice(content, 0, content.length - 1));
      }
    }
  }

  private void restore(ObjectStore source, ObjectStore target) throws IOException {
    LOG.info("RESTORE");
    new Restore(new Copier(source, target, Workforce.SERIAL), OptionalLong.empty(), false)
        .run(world.cluster().id(), world.cluster().founders());
  }

  SimStore emptyStore() {
    return new SimWorld(0, world.cluster()).store();
  }

  /** Returns a moment, after a new write to each region, up to which all is flushed. */
  long flushEveryRegion() {
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
    long startNanos = world.nowNanos();
    operator.flush(PATIENCE);
    return startNanos;
  }

  private Map<SimHost, SimDisk.Image> logDisks() {
    Map<SimHost, SimDisk.Image> images = new LinkedHashMap<>();
    world.hosts(Role.LOG).forEach(host -> images.put(host, host.disk().image()));
    return images;
  }

  private void stopEverything() {
    world.hosts().forEach(SimHost::losePower);
    world.runFor(QUIET);
  }

  private void runUpTo(int seconds) {
    world.runFor(Duration.ofMillis(world.random().nextInt(seconds * 1_000)));
  }
}
