package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Log;
import io.skerry.logclient.LogClient;
import io.skerry.logclient.RegionState;
import io.skerry.testkit.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A stand-in for a storage node, on the real log client. It reports all it learns to a history. */
final class Client {
  /** One epoch of one region that this client has won. */
  final class Lease implements Log.WriterListener {
    final int region;
    Log.RegionWriter writer;
    Checkpoint checkpoint;
    long appended;
    long committed;
    int flushRequests;
    boolean flushesWhenAsked = true;
    boolean publishing;
    boolean fenced;

    Lease(int region) {
      this.region = region;
    }

    void append(int padding) {
      if (!fenced) {
        appended = writer.append(History.entry(region, writer.epoch(), appended + 1, padding));
      }
    }

    void flush() {
      if (publishing || fenced) {
        return;
      }
      publishing = true;
      Checkpoint next = checkpoint.next(committed, writer.epoch() + "/" + checkpoint.version());
      writer.publish(
          next,
          () -> {
            history.onCheckpoint(region, next);
            checkpoint = next;
            publishing = false;
          });
    }

    boolean settled() {
      return fenced || (committed == appended && !publishing);
    }

    @Override
    public void onCommitted(long sequence, Slice entry, boolean receiptSent) {
      while (committed < sequence) {
        history.onCommitted(region, writer.epoch(), ++committed);
      }
    }

    @Override
    public void onFenced(RegionState state) {
      history.onState(region, state);
      fenced = true;
    }

    @Override
    public void onFlushWanted() {
      flushRequests++;
      if (flushesWhenAsked && committed > checkpoint.sequence()) {
        flush();
      }
    }
  }

  final SimHost host;
  final Log log;
  final Map<Integer, Lease> leases = new TreeMap<>();

  /** The regions with an entry that every replica has said it lacks. */
  final Set<Integer> lost = new TreeSet<>();

  private final LogCluster cluster;
  private final History history;

  Client(LogCluster cluster, History history, String id) {
    this.cluster = cluster;
    this.history = history;
    host = cluster.world.addHost(Role.STORAGE, id);
    log = host.start(LogClient::new);
  }

  /** Tries once to take a region, and checks that the answer is not from the past. */
  void tryClaim(int region, Consumer<Boolean> onResult) {
    Lease lease = new Lease(region);
    Consumer<RegionState> fresh = history.freshness(region);
    log.claim(
        region,
        history.epoch(region),
        lease,
        result -> {
          RegionState state =
              switch (result) {
                case Log.ClaimResult.Lost lost -> lost.state();
                case Log.ClaimResult.Won won -> {
                  lease.writer = won.writer();
                  lease.checkpoint = won.state().checkpoint();
                  lease.appended = won.state().nextSequence() - 1;
                  lease.committed = lease.appended;
                  Optional.ofNullable(leases.put(region, lease))
                      .ifPresent(old -> old.writer.close());
                  yield won.state();
                }
              };
          fresh.accept(state);
          history.onState(region, state);
          onResult.accept(result instanceof Log.ClaimResult.Won);
        });
  }

  /**
   * Reads a region to its end, checking every entry, and tells how many there were. The leader
   * serves the first page and says where the end is. Any replica may serve the rest.
   */
  void replay(int region, long from, int pageBytes, long count, LongConsumer onDone) {
    log.read(region, from, pageBytes, new Replay(region, from, pageBytes, count, onDone)::onPage);
  }

  private final class Replay implements Log.ReplayListener {
    final int region;
    final int pageBytes;
    final LongConsumer onDone;
    long next;
    long count;
    long end;

    Replay(int region, long from, int pageBytes, long count, LongConsumer onDone) {
      this.region = region;
      this.next = from;
      this.pageBytes = pageBytes;
      this.count = count;
      this.onDone = onDone;
    }

    @Override
    public void onTurn() {}

    @Override
    public void onPage(Log.Page page) {
      history.onState(region, page.state());
      long from = next;
      for (Slice entry : page.entries()) {
        history.onRead(region, next++, entry);
      }
      count += page.entries().size();
      next = Math.max(next, page.state().checkpoint().sequence() + 1);
      end = Math.max(end, page.state().nextSequence());
      if (next >= end) {
        onDone.accept(count);
      } else {
        history.check(next > from, "a read of region " + region + " met a gap at " + from);
        log.replay(region, next, pageBytes, page.state().epoch(), this);
      }
    }

    @Override
    public void onLost(long through) {
      lost.add(region);
    }
  }

  void confirm(int region) {
    long atLeast = history.epoch(region);
    log.confirm(
        new int[] {region},
        confirmed ->
            history.check(confirmed.epochs()[0] >= atLeast, "a stale epoch of region " + region));
  }

  /** Runs an asynchronous call on this client's loop, and waits for its result. */
  <T> T call(String what, Consumer<Consumer<T>> call) {
    List<T> result = new ArrayList<>();
    host.post(() -> call.accept(result::add));
    cluster.world.runUntil(LogCluster.PATIENCE, () -> !result.isEmpty());
    if (result.isEmpty()) {
      cluster.await(what, () -> false);
    }
    return result.getFirst();
  }

  void run(Runnable task) {
    call(
        "the client",
        done -> {
          task.run();
          done.accept(true);
        });
  }

  Lease claim(int region) {
    boolean won = false;
    while (!won) {
      won = this.<Boolean>call("a claim of region " + region, done -> tryClaim(region, done));
    }
    return leases.get(region);
  }

  /** Appends entries one commit at a time. */
  void write(Lease lease, int count, int padding) {
    for (int i = 0; i < count; i++) {
      run(() -> lease.append(padding));
      settle();
    }
  }

  void flush(Lease lease) {
    settle();
    run(lease::flush);
    settle();
  }

  void settle() {
    cluster.await("commits", () -> leases.values().stream().allMatch(Lease::settled));
  }

  long readAll(int region, int pageBytes) {
    return this.<Long>call(
        "a replay of region " + region, done -> replay(region, 1, pageBytes, 0, done::accept));
  }

  /** Takes a region over and checks that every unflushed entry reads back, once. */
  Lease takeOver(int region) {
    Lease lease = claim(region);
    lease.flushesWhenAsked = false;
    assertThat(readAll(region, 4096)).isEqualTo(lease.committed - lease.checkpoint.sequence());
    return lease;
  }
}
