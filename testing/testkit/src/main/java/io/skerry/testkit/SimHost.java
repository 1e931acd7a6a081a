package io.skerry.testkit;

import io.skerry.base.Invariant;
import io.skerry.base.cluster.DeferredStart;
import io.skerry.base.cluster.FormatLevel;
import io.skerry.base.cluster.IdentityCheck;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.LastStart;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.env.Address;
import io.skerry.base.env.Disk;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Levels;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A machine with a disk, which runs one node's process at a time. */
public final class SimHost {
  /** The {@code --store} of every simulated node. */
  public static final String STORE_NAME = "simulated";

  private static final Logger LOG = LoggerFactory.getLogger(SimHost.class);

  private final SimWorld world;
  private final SimStore store;
  private final SimMetrics metrics = new SimMetrics();
  private NodeInfo info;
  private SimDisk disk;
  private @Nullable SimProcess process;
  private AttemptNote attemptNote = (_, _, _) -> {};
  private boolean powered = true;
  private int callsUntilPowerLoss;
  private long token;
  private int formatLevel = Levels.OF_THIS_RELEASE.newest();
  private FormatLevel formats = new FormatLevel(formatLevel);

  SimHost(SimWorld world, NodeInfo info, SimStore store) {
    this.world = world;
    this.info = info;
    disk = new SimDisk(world.random());
    this.store = store;
  }

  /**
   * Gives the node a new machine with an empty disk and a new address, as an operator does who
   * takes the old one for dead. Returns the old one, whose process goes on as it was. The world no
   * longer lists it, and cuts apply to both alike.
   */
  public SimHost replaceMachine() {
    LOG.info("NEW MACHINE for {}", id());
    SimHost old = new SimHost(world, info, store);
    SimDisk empty = old.disk;
    old.disk = disk;
    old.attemptNote = attemptNote;
    old.powered = powered;
    old.process = process;
    if (process != null) {
      process.moveTo(old);
    }
    info = at(new Address(info.address().host(), info.address().port() + 1));
    disk = empty;
    process = null;
    callsUntilPowerLoss = 0;
    return old;
  }

  /** A host with the same id and a copy of the disk, for a copy of the store. It is not listed. */
  public SimHost copyFor(SimStore copiedStore) {
    SimHost copy = new SimHost(world, at(new Address("copy-of-" + id(), 1)), copiedStore);
    copy.disk.restore(disk.image());
    return copy;
  }

  private NodeInfo at(Address address) {
    return new NodeInfo(info.role(), info.id(), address, info.zone());
  }

  public NodeInfo info() {
    return info;
  }

  public String id() {
    return info.id();
  }

  public SimDisk disk() {
    return disk;
  }

  /** The metrics of all the processes that this host has run, added up. */
  public SimMetrics metrics() {
    return metrics;
  }

  public boolean running() {
    return process != null;
  }

  /** Whether this very start is the one that runs here. */
  public boolean runs(Incarnation start) {
    return process != null && start.token() == token;
  }

  public boolean paused() {
    return process != null && process.paused();
  }

  /** Follows the running process from now on, even if it is replaced. */
  public Supplier<Uptime> watch() {
    SimProcess watched = Objects.requireNonNull(process);
    Uptime before = watched.uptime();
    return () -> watched.uptime().since(before);
  }

  /** Sets the format level of the processes that start from now on. At first it is the newest. */
  public void setFormatLevel(int level) {
    formatLevel = level;
  }

  public int formatLevel() {
    return formatLevel;
  }

  /** Has the running process, and all later ones, hear that an upgrade is finalized. */
  public void finalizeUpgrade() {
    formatLevel = Levels.OF_THIS_RELEASE.newest();
    formats.raiseTo(formatLevel);
  }

  /** Starts a process with a new incarnation, and returns what it built. */
  public <N> N start(Function<NodeContext, N> main) {
    return start(Optional.empty(), store, main);
  }

  /** What its directory has for a start without the store. */
  public Optional<LastStart> lastStart() {
    return LastStart.load(disk.openFor(new SimProcess(world, this)), info, STORE_NAME);
  }

  /**
   * Starts a process that does not wait for the store to record it.
   *
   * @param own what its {@code --store} turns out to be
   */
  public <N> N startDeferred(LastStart last, SimStore own, Function<NodeContext, N> main) {
    return start(Optional.of(last), own, main);
  }

  /** What a node's role does just before a start takes its number. */
  @FunctionalInterface
  public interface AttemptNote {
    void write(Disk disk, Incarnation start, ObjectStore store) throws IOException;
  }

  /** A start that ends as it takes its number, whether or not the store gets that put. */
  public void failToStart(boolean stored) throws IOException {
    Invariant.check(process == null, "a host runs one process");
    LOG.info("FAILED START {}", id());
    Disk opened = disk.openFor(new SimProcess(world, this));
    try {
      var _ =
          NodeDirectory.register(
              store,
              info,
              world.random().nextLong(1, Long.MAX_VALUE),
              start -> {
                attemptNote.write(opened, start, store);
                if (!stored) {
                  throw new CancellationException();
                }
              });
    } catch (CancellationException _) {
      LOG.info("its put is lost");
    }
  }

  /** Has every later start through the store leave this note. */
  public void noteAttempts(AttemptNote note) {
    attemptNote = note;
  }

  private <N> N start(Optional<LastStart> last, SimStore own, Function<NodeContext, N> main) {
    Invariant.check(process == null, "a host runs one process");
    LOG.info("START {}{}", id(), last.isPresent() ? " without the store" : "");
    powered = true;
    SimProcess started = new SimProcess(world, this);
    process = started;
    formats = new FormatLevel(formatLevel);
    ObjectStore client = own.openFor(started);
    token = world.random().nextLong(1, Long.MAX_VALUE);
    Optional<DeferredStart> deferred =
        last.map(
            from -> new DeferredStart(from, token, client.latePuts(), new Steps(started, client)));
    Incarnation incarnation =
        deferred.map(DeferredStart::incarnation).orElseGet(() -> register(token, started));
    ObjectStore objects = deferred.map(DeferredStart::store).orElse(client);
    IdentityCheck check =
        new IdentityCheck(incarnation, started, objects, _ -> started.host().kill());
    var context =
        new NodeContext(
            info,
            incarnation.token(),
            world.cluster(),
            started,
            world.network().attach(started, check),
            check,
            disk.openFor(started),
            objects,
            formats,
            metrics,
            () -> 0);
    deferred.ifPresent(start -> start.begin(context));
    return main.apply(context);
  }

  private record Steps(SimProcess process, ObjectStore openStore) implements DeferredStart.Steps {
    /** Only a disk that is full refuses it. */
    @Override
    public void note(Incarnation start) throws IOException {
      if (process.host().disk().openFor(process).freeBytes() <= 0) {
        throw new IOException("the disk takes no note");
      }
    }

    @Override
    public void endProcess(String why) {
      LOG.info("ENDS, since {}", why);
      process.host().kill();
    }
  }

  private Incarnation register(long token, SimProcess started) {
    try {
      return NodeDirectory.register(
              store, info, token, start -> attemptNote.write(disk.openFor(started), start, store))
          .orElseThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs a task on the process's loop, as a client's request would. Lost if there is none. */
  public void post(Runnable task) {
    if (process != null) {
      process.post(task);
    }
  }

  /** As {@code kill -9}: peers see their connections break, and unsynced writes stay unsynced. */
  public void kill() {
    LOG.info("KILL {}", id());
    if (process != null) {
      world.network().breakConnections(process);
    }
    endProcess();
  }

  /** Peers hear nothing, and unsynced writes are lost or torn. */
  public void losePower() {
    LOG.info("POWER LOSS {}", id());
    endProcess();
    powered = false;
    disk.losePower();
  }

  /** Loses power inside an offloaded job, just before its nth disk or store call from now. */
  public void losePowerAtCall(int nth) {
    callsUntilPowerLoss = nth;
  }

  /** Gives each pool of the running process this many threads, so that other jobs queue. */
  public void limitPools(int threads) {
    Objects.requireNonNull(process).limitPools(threads);
  }

  /** As {@code SIGSTOP}. Events pile up until {@link #resume}. */
  public void pause() {
    LOG.info("PAUSE {}", id());
    if (process != null) {
      process.pause();
    }
  }

  public void resume() {
    LOG.info("RESUME {}", id());
    if (process != null) {
      process.resume();
    }
  }

  /** Keeps the process's loop from its events for a while, as long work or a collection does. */
  public void work(Duration length) {
    SimProcess working = process;
    if (working != null) {
      working.pause();
      working.chargeBusy(length.toNanos());
      world.after(length, working::resume);
    }
  }

  /** As {@link #work}, but the loop waits for a core. */
  public void starve(Duration length) {
    if (process != null) {
      process.chargeCoreWait(length.toNanos());
    }
    work(length);
  }

  /** Moves the wall clock either way. A jump ahead moves the monotonic clock and timers too. */
  public void jumpClock(Duration by) {
    LOG.info("CLOCK JUMP {} by {}", id(), by);
    if (process != null) {
      process.jumpClock(by.toNanos());
    }
  }

  private void endProcess() {
    if (process != null) {
      process.end();
    }
    process = null;
    callsUntilPowerLoss = 0;
  }

  /** Whether it belongs to a copy of the cluster. */
  boolean copied() {
    return !store.equals(world.store());
  }

  boolean powered() {
    return powered;
  }

  void onCallInJob() {
    if (callsUntilPowerLoss > 0 && --callsUntilPowerLoss == 0) {
      losePower();
    }
  }
}
