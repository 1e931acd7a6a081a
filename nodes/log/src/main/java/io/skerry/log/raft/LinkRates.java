package io.skerry.log.raft;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.log.members.Directory;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a leader on a slow link, which {@link Silence} excuses at any rate, from links that are all
 * slow. There a new leader would only send the same entry again. So a follower of a leader that
 * trickles first tries its own link to another member. One trial serves all of the node's topics.
 */
public final class LinkRates {
  /** 20 Mbit/s, which a leader with 50 exceeds to both of its followers at once. */
  private static final long LEAST_BYTES_PER_TICK = 250_000;

  private static final long MOST_OWED_BYTES = 15 * LEAST_BYTES_PER_TICK;

  /** A trial sends what the leader does in this many ticks, and passes in a quarter of them. */
  private static final int TRIAL_TICKS = 16;

  private static final int LEAST_TRIAL_BYTES = 64 << 10;

  /** How long an outcome holds. It doubles with each failure, since a trial loads a slow link. */
  private static final int FIRST_PAUSE_TICKS = 30;

  private static final int LAST_PAUSE_TICKS = 480;

  /** What has been arriving from one leader. */
  private static final class Source {
    long bytesBefore;
    long meanBytesPerTick;

    /** How far it has fallen short of the least rate while it had more to send. */
    long owedBytes;

    void count(Network.Inflow inflow) {
      long bytes = Math.max(0, inflow.bytes() - bytesBefore);
      bytesBefore = inflow.bytes();
      meanBytesPerTick += (Math.min(bytes, LEAST_BYTES_PER_TICK) - meanBytesPerTick) / 8;
      long shortBytes = inflow.busy() ? LEAST_BYTES_PER_TICK - bytes : -LEAST_BYTES_PER_TICK;
      owedBytes = Math.clamp(owedBytes + shortBytes, 0, 2 * MOST_OWED_BYTES);
    }
  }

  private record Trial(long tick, int pauseTicks, boolean passed) {}

  private final Network network;
  private final Directory directory;
  private final Map<String, Source> sources = new HashMap<>();
  private final Map<String, Trial> trials = new HashMap<>();
  private long ticks;

  public LinkRates(Network network, Directory directory) {
    this.network = network;
    this.directory = directory;
  }

  public void tick() {
    ticks++;
    sources.forEach(
        (leader, source) -> {
          Address address = directory.addressOf(leader);
          if (address != null) {
            source.count(network.inflowFrom(address));
          }
        });
    if (sources.keySet().stream().noneMatch(this::trickles)) {
      trials.values().removeIf(trial -> ticks - trial.tick >= FIRST_PAUSE_TICKS);
    }
  }

  /** Whether the leader's messages have been queueing for seconds, and arriving slowly. */
  boolean trickles(String leader) {
    return sourceOf(leader).owedBytes >= MOST_OWED_BYTES;
  }

  /**
   * Whether the link to the peer has just proved much faster than the leader's. Tries it if due.
   */
  boolean outpaces(Replica replica, String leader, String peer) {
    Trial last = trials.get(peer);
    if (last != null && ticks - last.tick < last.pauseTicks) {
      return last.passed;
    }
    int pauseTicks = last == null ? FIRST_PAUSE_TICKS : 2 * last.pauseTicks;
    trials.put(peer, new Trial(ticks, Math.min(pauseTicks, LAST_PAUSE_TICKS), false));
    long bytes = Math.max(LEAST_TRIAL_BYTES, TRIAL_TICKS * sourceOf(leader).meanBytesPerTick);
    replica.send(peer, new PeerMessage.LinkTrial(ticks, Slice.of(new byte[(int) bytes])));
    return false;
  }

  void onTrialAnswered(String peer, long tick) {
    Trial trial = trials.get(peer);
    if (trial != null && trial.tick == tick && ticks - tick < TRIAL_TICKS / 4) {
      trials.put(peer, new Trial(tick, FIRST_PAUSE_TICKS, true));
    }
  }

  private Source sourceOf(String leader) {
    return sources.computeIfAbsent(leader, _ -> new Source());
  }
}
