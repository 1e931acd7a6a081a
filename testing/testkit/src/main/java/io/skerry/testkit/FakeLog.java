package io.skerry.testkit;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.logclient.AppendRecords;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.RegionState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A model of the log for testing its clients: one node, {@code l1}, that leads every topic, commits
 * at once and trims at each checkpoint. Its cluster must have exactly three founders.
 */
public final class FakeLog {
  private record Waiter(Address client, LogMessage.Read read) {}

  private static final class Region {
    RegionState state = RegionState.INITIAL;
    boolean damaged;
    List<Long> lost = List.of();
    final List<Slice> entries = new ArrayList<>();
    final List<Waiter> waiters = new ArrayList<>();
  }

  private final Map<Integer, Region> regions = new HashMap<>();
  private final NodeContext context;
  private final Network.Channel<LogMessage> channel;
  private long fencedRecords;

  private FakeLog(NodeContext context) {
    this.context = context;
    channel = context.network().open(LogMessage.PROTOCOL, this::onMessage);
  }

  public static FakeLog start(SimWorld world) {
    return world.addHost(Role.LOG, "l1").start(FakeLog::new);
  }

  public RegionState state(int region) {
    return region(region).state;
  }

  /** Every entry the region ever committed, trimmed or not. */
  public List<Slice> entries(int region) {
    return List.copyOf(region(region).entries);
  }

  /** Gives a region a saved history in place of its own. */
  public void load(int region, RegionState state, List<Slice> entries) {
    region(region).entries.clear();
    region(region).entries.addAll(entries);
    change(region, state);
  }

  /** Appends and checkpoints refused for their epoch. */
  public long fencedRecords() {
    return fencedRecords;
  }

  /** Has the region's entries fail their checksums on every replica, or pass again. */
  public void setDamaged(int region, boolean damaged) {
    region(region).damaged = damaged;
  }

  /** Has every replica lack just these entries of the region. */
  public void setLost(int region, List<Long> sequences) {
    region(region).lost = sequences;
  }

  public void askToFlush(int region) {
    notifyOwner(
        region, new LogMessage.FlushWanted(context.cluster().topicOf(region), new int[] {region}));
  }

  public void reportCrowding(int region) {
    notifyOwner(
        region,
        new LogMessage.Headroom(context.cluster().topicOf(region), 1 << 20, List.of(region)));
  }

  public void reportPressure(int region) {
    notifyOwner(region, new LogMessage.Pressure(context.cluster().topicOf(region)));
  }

  private void notifyOwner(int region, LogMessage notice) {
    channel.send(state(region).owner().address(), notice);
  }

  private Region region(int id) {
    return regions.computeIfAbsent(id, _ -> new Region());
  }

  private void onMessage(Address from, LogMessage message) {
    switch (message) {
      case LogMessage.Append append -> channel.send(from, append(append));
      case LogMessage.Appends appends -> appends.forEach(append -> onMessage(from, append));
      case LogMessage.Claim claim -> {
        RegionState state = state(claim.region());
        if (state.epoch() == claim.expectedEpoch()) {
          change(
              claim.region(),
              new RegionState(
                  state.epoch() + 1, claim.owner(), state.nextSequence(), state.checkpoint()));
        }
        channel.send(from, new LogMessage.State(claim.topic(), claim.id(), state(claim.region())));
      }
      case LogMessage.Publish publish -> {
        publish(publish.region(), publish.epoch(), publish.checkpoint());
        channel.send(
            from, new LogMessage.State(publish.topic(), publish.id(), state(publish.region())));
      }
      case LogMessage.Confirm(int topic, long id, int[] asked) ->
          channel.send(
              from,
              new LogMessage.Confirmed(
                  topic,
                  id,
                  Arrays.stream(asked).mapToLong(region -> state(region).epoch()).toArray(),
                  Arrays.stream(asked).mapToLong(region -> state(region).nextSequence()).toArray(),
                  Arrays.stream(asked).mapToLong(_ -> Long.MAX_VALUE).toArray()));
      case LogMessage.Read read -> read(new Waiter(from, read));
      case LogMessage.Hurry _ -> {}
      default -> throw new IllegalArgumentException("not a request: " + message);
    }
  }

  private LogMessage append(LogMessage.Append append) {
    Map<Integer, LogMessage.Refusal> refusals = new LinkedHashMap<>();
    AppendRecords records = new AppendRecords();
    records.reset(append.records());
    while (records.next()) {
      int id = records.region();
      RegionState state = state(id);
      if (records.epoch() != state.epoch() || records.sequence() > state.nextSequence()) {
        fencedRecords += records.epoch() != state.epoch() ? 1 : 0;
        refusals.put(id, new LogMessage.Refusal(id, state));
      } else if (records.sequence() == state.nextSequence()) {
        region(id)
            .entries
            .add(new Slice(records.array(), records.entryOffset(), records.entryLength()));
        change(
            id,
            new RegionState(
                state.epoch(), state.owner(), state.nextSequence() + 1, state.checkpoint()));
      }
    }
    return new LogMessage.Appended(
        append.topic(), append.id(), List.copyOf(refusals.values()), false, List.of());
  }

  private void publish(int id, long epoch, Checkpoint next) {
    RegionState state = state(id);
    if (epoch != state.epoch()) {
      fencedRecords++;
    } else if (next.version() == state.checkpoint().version() + 1
        && next.sequence() >= state.checkpoint().sequence()
        && next.sequence() < state.nextSequence()) {
      change(id, new RegionState(epoch, state.owner(), state.nextSequence(), next));
    }
  }

  private void change(int id, RegionState state) {
    Region region = region(id);
    region.state = state;
    region.waiters.forEach(this::answer);
    region.waiters.clear();
  }

  private void read(Waiter waiter) {
    LogMessage.Read read = waiter.read;
    Region region = region(read.region());
    if ((region.damaged || region.lost.contains(read.fromSequence())) && read.replay()) {
      var gap = LogMessage.Unserved.Cause.GAP;
      List<Address> replicas = List.of(context.self().address());
      channel.send(waiter.client, new LogMessage.Unserved(read.topic(), read.id(), gap, replicas));
      return;
    }
    if (read.waitMillis() == 0
        || read.fromSequence() < region.state.nextSequence()
        || read.knownEpoch() != region.state.epoch()
        || read.knownCheckpointVersion() != region.state.checkpoint().version()) {
      answer(waiter);
      return;
    }
    region.waiters.add(waiter);
    context
        .loop()
        .after(
            Duration.ofMillis(read.waitMillis()),
            () -> {
              if (region.waiters.remove(waiter)) {
                answer(waiter);
              }
            });
  }

  private void answer(Waiter waiter) {
    LogMessage.Read read = waiter.read;
    Region region = region(read.region());
    ByteWriter out = new ByteWriter();
    if (read.fromSequence() > region.state.checkpoint().sequence()) {
      for (long sequence = read.fromSequence();
          sequence < region.state.nextSequence()
              && out.size() < read.maxBytes()
              && !region.lost.contains(sequence);
          sequence++) {
        out.writeSized(region.entries.get((int) sequence - 1));
      }
    }
    channel.send(
        waiter.client, new LogMessage.Entries(read.topic(), read.id(), region.state, out.slice()));
  }
}
