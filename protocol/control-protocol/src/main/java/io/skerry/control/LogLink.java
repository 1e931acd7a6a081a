package io.skerry.control;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.control.timing.Responder;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.NodeStatus;
import io.skerry.control.wire.RollCallMessage;
import io.skerry.control.wire.TopicStatus;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** A log node's link: topic status goes out, and wishes about membership come in. */
public final class LogLink extends ControlLink {
  /** A witness's last beats, which are due within 2 s, must have taken less than this. */
  private static final long STEADY_NANOS_MAX = Duration.ofSeconds(3).toNanos();

  private static final long RATE_WINDOW_MILLIS = 5_000;

  private final Listener listener;
  private final long[] beatNanos = new long[8];
  private int oldestBeat;
  private final Network.Channel<RollCallMessage> rollCall;
  private boolean sendScheduled;
  private long windowNanos;
  private final MeanRate meanRate = new MeanRate(context.loop().nowNanos());
  private long windowBytes;
  private long windowRanNanos;
  private int loopPercent;
  private long bytesPerSecond;

  /**
   * The log node. Wishes are repeated about once a second until the status shows them met, so a
   * replica that does not lead, or is busy with a change, ignores them.
   */
  public interface Listener {
    /** Every replica on this node. Asked once a second, and after {@link #statusChanged}. */
    List<TopicStatus> topics();

    /** Whether this node is a voter that leads the topic, or has just heard from its leader. */
    boolean votesIn(int topic);

    /** A running count of the bytes that this process has journalled. */
    long journalledBytes();

    /** How long a write to the journal takes at present; 0 if there has been none lately. */
    long diskNanos();

    /** Whether the disk has too little room to admit new writes, or refuses them. */
    boolean lowOnDisk();

    /** How much more the disk can take before it is {@linkplain #lowOnDisk low}. */
    default long roomBytes() {
      return Long.MAX_VALUE;
    }

    /** The names of the logs of other histories that the disk keeps. */
    default List<String> logsAside() {
      return List.of();
    }

    /** Whether it has for seconds tried in vain to use the object store. */
    default boolean storeless() {
      return false;
    }

    /** Whether entries are queueing on any of its links. */
    default boolean saturated() {
      return false;
    }

    /**
     * Take the next step toward exactly these voters: drop a learner that is not among them, add a
     * missing node as a learner, promote it once it has caught up, and then remove a voter that is
     * not among them, handing over leadership first if that is the leader.
     */
    void onReconfigure(int topic, List<NodeInfo> voters);

    /** Hand the topic's leadership to this voter. */
    void onTransferLeader(int topic, String to);

    /** Stand for election at once, if this replica still follows in that term. */
    void onTakeLead(int topic, long term);
  }

  public LogLink(NodeContext context, Listener listener) {
    super(context);
    this.listener = listener;
    windowNanos = context.loop().nowNanos();
    Arrays.fill(beatNanos, windowNanos);
    Responder.start(context, listener::diskNanos);
    rollCall = context.network().open(RollCallMessage.PROTOCOL, this::answerRollCall);
  }

  private void answerRollCall(Address from, RollCallMessage message) {
    if (message instanceof RollCallMessage.Ping) {
      rollCall.send(from, new RollCallMessage.Counted(context.network().packetsTo(from)));
    }
  }

  /** Sends the status soon, as after an election or a change of members. */
  public void statusChanged() {
    if (!sendScheduled) {
      sendScheduled = true;
      context
          .loop()
          .post(
              () -> {
                sendScheduled = false;
                heartbeatNow();
              });
    }
  }

  /**
   * A change waits only for topic 0's present replicas, and one that is cut off may be a past one.
   * So may one that has been paused or starved. It counts its leader's silence in ticks, and the
   * messages that waited for it look fresh, so it must first have run normally for a while.
   */
  @Override
  protected boolean isWitness() {
    return listener.votesIn(0)
        && context.loop().nowNanos() - beatNanos[oldestBeat] < STEADY_NANOS_MAX;
  }

  @Override
  protected void beforeBeat(boolean withStatus) {
    beatNanos[oldestBeat] = context.loop().nowNanos();
    oldestBeat = (oldestBeat + 1) % beatNanos.length;
  }

  @Override
  protected NodeStatus status() {
    long millis = (context.loop().nowNanos() - windowNanos) / 1_000_000;
    if (millis >= RATE_WINDOW_MILLIS) {
      long bytes = listener.journalledBytes();
      bytesPerSecond = (bytes - windowBytes) * 1000 / millis;
      windowBytes = bytes;
      long ranNanos = context.loop().busyNanos() - context.loop().coreWaitNanos();
      loopPercent = Math.clamp((ranNanos - windowRanNanos) / 10_000 / millis, 0, 100);
      windowRanNanos = ranNanos;
      windowNanos = context.loop().nowNanos();
    }
    return new NodeStatus.Topics(
        listener.topics(),
        bytesPerSecond,
        listener.lowOnDisk(),
        listener.logsAside(),
        listener.saturated(),
        listener.storeless(),
        loopPercent,
        NodeStatus.secondsLeft(
            listener.roomBytes(),
            meanRate.perSecond(listener.journalledBytes(), context.loop().nowNanos())));
  }

  @Override
  protected void handle(Address from, ControlMessage message) {
    switch (message) {
      case ControlMessage.Reconfigure wish when wish.session().equals(session()) ->
          listener.onReconfigure(wish.topic(), wish.voters());
      case ControlMessage.TransferLeader wish when wish.session().equals(session()) ->
          listener.onTransferLeader(wish.topic(), wish.to());
      case ControlMessage.TakeLead wish when wish.session().equals(session()) ->
          listener.onTakeLead(wish.topic(), wish.term());
      default -> {}
    }
  }
}
