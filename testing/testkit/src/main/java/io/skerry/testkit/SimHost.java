package io.skerry.testkit;

import io.skerry.base.Invariant;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A machine with a disk, which runs one node's process at a time. */
public final class SimHost {
  private static final Logger LOG = LoggerFactory.getLogger(SimHost.class);

  private final SimWorld world;
  private final NodeInfo info;
  private final SimDisk disk;
  private final SimMetrics metrics = new SimMetrics();
  private @Nullable SimProcess process;
  private boolean powered = true;
  private int callsUntilPowerLoss;

  SimHost(SimWorld world, NodeInfo info) {
    this.world = world;
    this.info = info;
    disk = new SimDisk(world.random());
    try {
      NodeDirectory.register(world.store(), info);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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

  public boolean paused() {
    return process != null && process.paused();
  }

  /** Starts a process with a new incarnation, and returns what it built. */
  public <N> N start(Function<NodeContext, N> main) {
    Invariant.check(process == null, "a host runs one process");
    LOG.info("START {}", id());
    powered = true;
    SimProcess started = new SimProcess(world, this);
    process = started;
    return main.apply(
        new NodeContext(
            info,
            world.random().nextLong(1, Long.MAX_VALUE),
            world.cluster(),
            started,
            world.network().attach(started),
            disk.openFor(started),
            world.store().openFor(started),
            metrics));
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

  boolean powered() {
    return powered;
  }

  void onCallInJob() {
    if (callsUntilPowerLoss > 0 && --callsUntilPowerLoss == 0) {
      losePower();
    }
  }
}
