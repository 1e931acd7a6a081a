package io.skerry.sim.faults;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.ObjectStore;
import io.skerry.control.admin.AdminRequest;
import io.skerry.sim.cluster.DeleteBurst;
import io.skerry.sim.cluster.ImpatientCaller;
import io.skerry.sim.cluster.Operator;
import io.skerry.sim.cluster.Remover;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Catalog;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Workforce;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import io.skerry.testkit.WatchedStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Begins one {@link Chore} at a random step of another, a few times over, while others come at
 * random in the background. Every backup is restored, since nothing else shows what it holds.
 */
public final class CrossedChores {
  /** The number of ordered pairs of chores. */
  public static final int PAIRS = Chore.values().length * Chore.values().length;

  private static final Logger LOG = LoggerFactory.getLogger(CrossedChores.class);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** Ends a backup whose cluster is lost. */
  private static final class Interrupted extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private record Taken(long beganNanos, ClusterSettings settings) {}

  private final SimCluster cluster;
  private final SimWorld world;
  private final Operator operator;
  private final Remover remover;
  private final Disasters disasters;
  private final ImpatientCaller caller;
  private SimStore backups;
  private long flushedNanos;

  /** The last backup that finished, if there is one of this cluster. */
  private Optional<Taken> backup = Optional.empty();

  public CrossedChores(
      SimCluster cluster, Operator operator, Remover remover, Disasters disasters) {
    this.cluster = cluster;
    this.operator = operator;
    this.remover = remover;
    this.disasters = disasters;
    world = cluster.world();
    backups = disasters.emptyStore();
    caller = new ImpatientCaller(cluster);
  }

  public void run(int pair) throws IOException {
    Chore first = Chore.values()[pair / Chore.values().length];
    Chore second = Chore.values()[pair % Chore.values().length];
    world.cluster().format(world.store());
    operator.start();
    remover.startWriting();
    for (int round = 0; round < 2; round++) {
      // Without these, a backup meets regions that have no manifest yet.
      if (round > 0 || world.chance(0.7)) {
        runUpTo(2_000);
        flushedNanos = disasters.flushEveryRegion();
      }
      if (second == Chore.RESTORE && (first == Chore.BACKUP || world.chance(0.5))) {
        backUp(Optional.empty());
      }
      // Some windows open only if three things meet.
      if (world.chance(0.5)) {
        begin(world.pick(List.of(Chore.DELETE, Chore.RETENTION, Chore.SPLIT, Chore.SLOW_STORE)));
        runUpTo(500);
      }
      LOG.info("CROSS {} with {}", first, second);
      cross(first, second);
      runUpTo(3_000);
      if (backup.isPresent()) {
        restore();
      }
      world.await("the operator's calls", PATIENCE, caller::idle);
      // A call that was given up has woken by now, and has this long to do harm.
      world.runFor(Duration.ofSeconds(3));
    }
    slowUploads(0);
  }

  private void cross(Chore first, Chore second) throws IOException {
    if (first == Chore.BACKUP) {
      backUp(Optional.of(second));
    } else {
      begin(first);
      runToAStepOf(first);
      begin(second);
    }
  }

  private void begin(Chore chore) throws IOException {
    switch (chore) {
      case DELETE -> {
        remover.deleteInsisting(caller);
        if (world.chance(0.15)) {
          new DeleteBurst(cluster, operator).run();
        }
        if (world.chance(0.3)) {
          world.after(
              Duration.ofMillis(world.random().nextInt(1_000)),
              () -> operator.call(new AdminRequest.Purge(), _ -> {}));
        }
      }
      case RETENTION -> remover.changePeriodInsisting(caller);
      case BACKUP -> backUp(Optional.of(Chore.DELETE).filter(_ -> world.chance(0.5)));
      case RESTORE -> restore();
      case SPLIT -> operator.splitAnyRegion();
      case MOVE -> {
        operator.moveAnyRegion();
        operator.moveAnyRegion();
      }
      case SLOW_STORE -> {
        slowUploads(world.random().nextInt(5_000, 50_000));
        world.after(Duration.ofMillis(world.random().nextInt(8_000)), () -> slowUploads(0));
      }
    }
  }

  /** Stops about when one of the first few messages of one of the chore's kinds is sent. */
  private void runToAStepOf(Chore chore) {
    Class<?> kind = world.pick(chore.steps());
    int[] left = {world.random().nextInt(1, 5)};
    SimNetwork.Filter counter =
        (_, _, message) -> {
          left[0] -= kind.isInstance(message) ? 1 : 0;
          return true;
        };
    world.network().addFilter(counter);
    world.runUntil(Duration.ofMillis(world.random().nextInt(500, 4_000)), () -> left[0] <= 0);
    world.network().removeFilter(counter);
  }

  /** Stands still at one of its calls, while another chore begins and perhaps ends. */
  private void backUp(Optional<Chore> meanwhile) throws IOException {
    LOG.info("BACK UP");
    long beganNanos = world.nowNanos();
    int[] left = {meanwhile.isPresent() ? world.random().nextInt(1, 40) : 0};
    ObjectStore slow =
        new WatchedStore(
            world.store(),
            _ -> {
              runUpTo(10);
              if (--left[0] == 0) {
                if (world.chance(0.3)) {
                  begin(Chore.DELETE);
                }
                begin(meanwhile.orElseThrow());
                if (meanwhile.get() == Chore.RESTORE) {
                  throw new Interrupted();
                }
                runUpTo(5_000);
              }
            });
    try {
      Catalog catalog = new Backup(new Copier(slow, backups, Workforce.SERIAL)).run(0);
      backup = Optional.of(new Taken(beganNanos, catalog.settings()));
    } catch (Interrupted _) {
      LOG.info("BACKUP INTERRUPTED");
    }
  }

  private void restore() throws IOException {
    Taken source = backup.orElse(new Taken(world.nowNanos(), ClusterSettings.NONE));
    remover.beforeRestore(source.beganNanos, source.settings);
    disasters.loseAllAndRestore(backup.map(_ -> backups), flushedNanos);
    backups = disasters.emptyStore();
    backup = Optional.empty();
  }

  private void slowUploads(int bytesPerSecond) {
    world
        .hosts(Role.STORAGE)
        .forEach(host -> world.store().limitUploads(host.id(), bytesPerSecond));
  }

  private void runUpTo(int millis) {
    world.runFor(Duration.ofMillis(world.random().nextInt(millis)));
  }
}
