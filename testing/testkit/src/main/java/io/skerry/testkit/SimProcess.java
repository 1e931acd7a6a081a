package io.skerry.testkit;

import io.skerry.base.env.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One run of a node: its loop, which stops for good when the process ends. */
final class SimProcess implements Loop {
  private static final long WALL_ORIGIN_MILLIS = 1_800_000_000_000L;

  /** Unwinds a job whose process has ended under it. */
  private static final class Ended extends Error {
    private static final long serialVersionUID = 1;
  }

  private final SimWorld world;
  private final RandomGenerator random;
  private final Queue<Runnable> turnEnd = new ArrayDeque<>();
  private final Set<SimTimer> timers = new LinkedHashSet<>();
  private final List<Runnable> pausedEvents = new ArrayList<>();
  private final List<Runnable> pausedTimers = new ArrayList<>();
  private final Map<Pool, Queue<Runnable>> waitingJobs = new EnumMap<>(Pool.class);
  private final int[] runningJobs = new int[Pool.values().length];
  private int poolThreads = Integer.MAX_VALUE;
  private SimHost host;
  private long clockOffsetNanos;
  private long wallOffsetNanos;
  private boolean alive = true;
  private boolean paused;
  private boolean inTurn;
  private boolean inJob;
  private long jobNanos;
  private long busyNanos;
  private long coreWaitNanos;
  private long ranNanos;
  private long countedNanos;
  private long jumpedNanos;

  SimProcess(SimWorld world, SimHost host) {
    this.world = world;
    this.host = host;
    countedNanos = world.nowNanos();
    random = new SplittableRandom(world.random().nextLong());
    clockOffsetNanos = random.nextLong(1L << 40, 1L << 50);
  }

  SimHost host() {
    return host;
  }

  void moveTo(SimHost other) {
    host = other;
  }

  @Override
  public long nowNanos() {
    // A job runs in one instant, but sees the time that its calls have cost.
    return world.nowNanos() + clockOffsetNanos + (inJob ? jobNanos : 0);
  }

  @Override
  public long wallMillis() {
    return WALL_ORIGIN_MILLIS + (world.nowNanos() + wallOffsetNanos) / 1_000_000;
  }

  @Override
  public long busyNanos() {
    return busyNanos;
  }

  @Override
  public long coreWaitNanos() {
    return coreWaitNanos;
  }

  void chargeCoreWait(long nanos) {
    coreWaitNanos += nanos;
  }

  /** Counts a pause as one that the process's own load has caused. */
  void chargeBusy(long nanos) {
    busyNanos += nanos;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Timer after(Duration delay, Runnable task) {
    SimTimer timer = new SimTimer(nowNanos() + delay.toNanos(), task);
    timers.add(timer);
    timer.arm();
    return timer;
  }

  @Override
  public void post(Runnable task) {
    world.schedule(0, () -> run(task));
  }

  @Override
  public void atTurnEnd(Runnable task) {
    if (inTurn) {
      turnEnd.add(task);
    } else {
      post(task);
    }
  }

  @Override
  public <T> void offload(
      Pool pool, Callable<T> job, Consumer<T> onDone, Consumer<Exception> onFailure) {
    waitingJobs
        .computeIfAbsent(pool, _ -> new ArrayDeque<>())
        .add(() -> runJob(pool, job, onDone, onFailure));
    startJobs(pool);
  }

  void limitPools(int threads) {
    poolThreads = threads;
  }

  private void startJobs(Pool pool) {
    Queue<Runnable> waiting = Objects.requireNonNull(waitingJobs.get(pool));
    while (!waiting.isEmpty() && runningJobs[pool.ordinal()] < poolThreads) {
      runningJobs[pool.ordinal()]++;
      Runnable next = waiting.remove();
      world.schedule(world.jobDelayNanos(), () -> run(next));
    }
  }

  private <T> void runJob(
      Pool pool, Callable<T> job, Consumer<T> onDone, Consumer<Exception> onFailure) {
    Runnable callback;
    inJob = true;
    jobNanos = 0;
    try {
      T result = job.call();
      callback = () -> onDone.accept(result);
    } catch (Ended _) {
      return;
    } catch (Exception e) {
      callback = () -> onFailure.accept(e);
    } finally {
      inJob = false;
    }
    Runnable report = callback;
    Runnable outcome =
        () -> {
          runningJobs[pool.ordinal()]--;
          startJobs(pool);
          report.run();
        };
    world.schedule(jobNanos + world.jobDelayNanos(), () -> run(outcome));
  }

  long worldNanos() {
    return world.nowNanos();
  }

  /** Has the job under way take at least this long. */
  void prolongJob(long nanos) {
    jobNanos = Math.max(jobNanos, nanos);
  }

  void addToJob(long nanos) {
    jobNanos += nanos;
  }

  /** Runs one turn of the loop now, or when the process wakes. */
  void run(Runnable task) {
    if (paused) {
      pausedEvents.add(task);
    } else if (alive) {
      world.traceAs(host.id());
      inTurn = true;
      for (Runnable next = task; next != null && alive; next = turnEnd.poll()) {
        next.run();
      }
      inTurn = false;
    }
  }

  /** Comes before each disk and store call, none of which may happen after the process ends. */
  void beforeBlockingCall() {
    if (inJob) {
      host.onCallInJob();
    }
    if (!alive) {
      throw new Ended();
    }
  }

  boolean alive() {
    return alive;
  }

  boolean paused() {
    return paused;
  }

  Uptime uptime() {
    countRunningTime();
    return new Uptime(ranNanos, jumpedNanos, !alive);
  }

  private void countRunningTime() {
    if (alive && !paused) {
      ranNanos += world.nowNanos() - countedNanos;
    }
    countedNanos = world.nowNanos();
  }

  void end() {
    countRunningTime();
    alive = false;
    paused = false;
    timers.clear();
  }

  void pause() {
    countRunningTime();
    paused = true;
  }

  /** A woken process may see its overdue timers before its mail, or after. */
  void resume() {
    countRunningTime();
    paused = false;
    List<List<Runnable>> waiting = new ArrayList<>(List.of(pausedEvents, pausedTimers));
    Collections.shuffle(waiting, world.random());
    for (List<Runnable> tasks : waiting) {
      tasks.forEach(this::post);
      tasks.clear();
    }
  }

  void jumpClock(long nanos) {
    wallOffsetNanos += nanos;
    if (nanos > 0) {
      clockOffsetNanos += nanos;
      jumpedNanos += nanos;
      timers.stream()
          .sorted(Comparator.comparingLong(timer -> timer.dueNanos))
          .forEach(SimTimer::arm);
    }
  }

  private final class SimTimer implements Timer {
    private final long dueNanos;
    private final Runnable task;

    SimTimer(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }

    void arm() {
      world.schedule(dueNanos - nowNanos(), this::onDue);
    }

    private void onDue() {
      if (paused) {
        pausedTimers.add(this::fire);
      } else if (timers.remove(this)) {
        run(task);
      }
    }

    private void fire() {
      if (timers.remove(this)) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      timers.remove(this);
    }
  }
}
