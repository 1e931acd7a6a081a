package io.skerry.control.wire;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.codec.Tag;
import io.skerry.base.env.Address;
import io.skerry.base.env.Protocol;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import java.util.List;
import java.util.Optional;

/**
 * Messages between nodes and controllers. A lost or late one costs time at most, since the log and
 * the store keep what is safe.
 */
public sealed interface ControlMessage {
  Protocol<ControlMessage> PROTOCOL = Protocol.of(4, ControlMessage.class);

  /** From a node. */
  sealed interface ToController extends ControlMessage {}

  /** From an active controller. */
  sealed interface ToNode extends ControlMessage {}

  /**
   * Goes to every controller, so that a standby already knows who is silent when it takes over.
   *
   * @param received the version of the controller's feed that the node has in this session
   * @param leaving whether the process is about to stop and wants its work taken away
   * @param wallMillis the node's clock
   * @param knowsLeases always true, which controllers of 0.6.0 need
   * @param certificateExpiryMillis when its TLS certificate expires; 0 without one
   * @param refusedCertificate as {@link io.skerry.base.env.Network#refusedCertificate}
   * @param connected whether it has lately heard its session's controller, and that wants no relief
   * @param starved whether its loop has lately waited long for a core
   * @param gatewayQuestion if not 0, it asks for the {@link NewestGateways}
   */
  @Tag(1)
  record Heartbeat(
      NodeInfo node,
      long incarnation,
      Session session,
      long received,
      boolean ready,
      boolean leaving,
      long settingsVersion,
      long wallMillis,
      NodeStatus status,
      boolean knowsLeases,
      long certificateExpiryMillis,
      String refusedCertificate,
      boolean connected,
      boolean starved,
      long gatewayQuestion)
      implements ToController {}

  /** Changes in a storage node's {@link RegionReport}s. */
  @Tag(2)
  record Reports(String node, Session session, Delta delta) implements ToController {}

  /** The answer to a {@link Survey}, for the regions that the node leads. */
  @Tag(3)
  record Loads(String node, List<RegionLoad> regions) implements ToController {}

  /**
   * One region's smoothed write rate and unflushed bytes.
   *
   * @param fileBytes of its files, and its part of the shared ones
   * @param hotKey the partition key that most of its writes have; empty if there is none
   * @param memoryBytes the largest that its buffer has been lately
   * @param steadyBytesPerSecond the rate that it has kept up without a break for over 10 s
   * @param readsPerSecond see {@link NodeStatus.Storage#readsPerSecond}
   */
  record RegionLoad(
      int region,
      long bytesPerSecond,
      long bufferBytes,
      long fileBytes,
      String hotKey,
      long memoryBytes,
      long steadyBytesPerSecond,
      long readsPerSecond) {}

  /**
   * An operator's request, repeated until it is answered. The id is random.
   *
   * @param confirms always true, which controllers of 0.6.0 need
   * @param asker who sent it, for the audit
   * @param serial that of a change to the settings; empty from 0.6.0
   */
  @Tag(4)
  record Call(
      long id, AdminRequest request, boolean confirms, String asker, Optional<Serial> serial)
      implements ToController {}

  /**
   * A call's place among one gateway process's changes to the settings.
   *
   * @param process the gateway's incarnation
   * @param floor the lowest number that was unanswered when the call was made. The gateway never
   *     repeats a lower one
   */
  record Serial(long process, long number, long floor) {}

  /**
   * Says that a change has its place in the order, and asks whether its caller still waits.
   *
   * @param place random, so that an answer counts for this place alone
   * @param quietMillis for how long no change has come through any other gateway
   * @param rivalMillis how long ago a change began after which this one, if it is late, would take
   *     points that are meant to stay
   */
  @Tag(33)
  record Confirm(long id, long place, long quietMillis, Optional<Long> rivalMillis)
      implements ToNode {}

  /** The answer to a {@link Confirm}, from a look at the caller that began after it came. */
  @Tag(34)
  record Confirmed(long id, long place, boolean wanted) implements ToController {}

  /**
   * The answer to a {@link ProbeStore}.
   *
   * @param failure empty if the probe succeeded
   */
  @Tag(40)
  record StoreProbed(String node, long round, long micros, String failure)
      implements ToController {}

  /** Asks a storage node to try the object store. */
  @Tag(41)
  record ProbeStore(long round) implements ToNode {}

  /** Asks for a heartbeat now. */
  @Tag(10)
  record Probe() implements ToNode {}

  /**
   * Offers a session to one process. Incarnations have no order, so the controller believes that a
   * process is the current one only when a heartbeat echoes the latest offer.
   */
  @Tag(11)
  record Offer(long incarnation, Session session) implements ToNode {}

  /**
   * Answers some heartbeats.
   *
   * @param received the version of the node's feed that the controller has
   * @param released whether a leaving node has handed over all that it can
   * @param witnesses whom to {@link AskWitness ask} for the settings; empty if that is not known
   * @param wantsRelief whether the store fails this controller, and a standby that it cannot reach
   *     should take over
   * @param namesGateways whether it answers a heartbeat's {@code gatewayQuestion}, which 0.8.0 does
   *     not
   * @param whyKept why no other node can take a leaving node's regions; else empty
   */
  @Tag(12)
  record Ack(
      Session session,
      long received,
      boolean released,
      List<Address> controllers,
      Optional<GatewayIdentity> identity,
      List<Address> witnesses,
      boolean wantsRelief,
      boolean namesGateways,
      Optional<NewestGateways> newestGateways,
      String whyKept)
      implements ToNode {}

  /** The answer to a heartbeat's question. No later process had been named when that was sent. */
  record NewestGateways(long question, List<GatewayIdentity> gateways) {}

  /** Changes in a storage node's orders or a gateway's routes. */
  @Tag(13)
  record Update(Session session, Delta delta) implements ToNode {}

  /** Asks a storage node for its {@link Loads}. */
  @Tag(14)
  record Survey(Session session) implements ToNode {}

  /** Asks a storage node to get each region's entries into files, up to its sequence. */
  @Tag(15)
  record Flush(Session session, int[] regions, long[] sequences) implements ToNode {}

  /** Asks the leader of a region that is being split to seal it, since its children are open. */
  @Tag(60)
  record Seal(Session session, int region) implements ToNode {}

  /** Asks a topic's leader to work toward these three voters. */
  @Tag(16)
  record Reconfigure(Session session, int topic, List<NodeInfo> voters) implements ToNode {}

  /** Asks a topic's leader to hand leadership to another voter. */
  @Tag(17)
  record TransferLeader(Session session, int topic, String to) implements ToNode {}

  /** Asks a follower to depose the leader of this term, which is too slow to hand over. */
  @Tag(70)
  record TakeLead(Session session, int topic, long term) implements ToNode {}

  /**
   * To gateways, every second while a topic is blocked: what to tell the clients that it fails.
   *
   * @param total whether every topic is blocked
   */
  @Tag(50)
  record Outage(String explanation, boolean total) implements ToNode {}

  /** The end of a {@link Call}. */
  @Tag(18)
  record Answer(long id, AdminReply reply) implements ToNode {}

  /** A {@link Call} has been heard and is still being worked on. */
  @Tag(19)
  record Working(long id) implements ToNode {}

  /** The cluster's settings, for a node whose heartbeat showed an older version. */
  @Tag(30)
  record Settings(ClusterSettings settings) implements ToNode {}

  /**
   * Asks a log node whether it has later settings than a version.
   *
   * @param askedAfterNanos since the asking process began
   */
  @Tag(80)
  record AskWitness(long incarnation, long askedAfterNanos, long version)
      implements ControlMessage {}

  /**
   * The answer to an {@link AskWitness}, whose first two fields it repeats.
   *
   * @param clockNanos the witness's wall clock at its start, plus the monotonic time since
   */
  @Tag(81)
  record Testimony(
      long incarnation, long askedAfterNanos, Optional<ClusterSettings> newer, long clockNanos)
      implements ControlMessage {}

  /**
   * Asks a storage node to go on with the deletes in the settings, and for its progress.
   *
   * @param heldFrom it may begin only those with a lower id; 0 from 0.9.0, which holds none back
   */
  @Tag(31)
  record DeleteSurvey(long heldFrom) implements ToNode {}

  /**
   * The answer to a {@link DeleteSurvey}.
   *
   * @param regions those that the node leads
   * @param appliedByFollowers the latest delete that all the regions it follows have applied
   */
  @Tag(32)
  record DeleteProgress(String node, List<RegionProgress> regions, long appliedByFollowers)
      implements ToController {}

  /**
   * Asks a log or storage node to rid its own disk of the deletes up to an id, which are purged
   * from the store.
   *
   * @param hasten whether regions may be made to flush for it
   * @param held whether a log node must not begin yet, since others have yet to tell their commits
   * @param commits what a log node's replicas must have before it begins
   */
  @Tag(35)
  record Wipe(long throughId, boolean hasten, boolean held, List<TopicCommit> commits)
      implements ToNode {}

  /**
   * The answer to a {@link Wipe}: how far the node is, whether or not that is far enough.
   *
   * @param askedThroughId that of the question
   * @param commits how far a log node's replicas are
   * @param doubtMillis for how long a storage node must still wait for an upload that may land
   */
  @Tag(36)
  record Wiped(
      String node, long throughId, long askedThroughId, List<TopicCommit> commits, long doubtMillis)
      implements ToController {}

  /**
   * Asks a storage node to delete the uploads that have landed late in its regions. Every node has
   * answered a {@link Wipe} of this id, so none will store more of those deletes.
   *
   * @param afterId the latest delete for which this has been done
   */
  @Tag(37)
  record SweepLate(long throughId, boolean hasten, long afterId) implements ToNode {}

  /** The answer to a {@link SweepLate}, with the regions that are done. */
  @Tag(38)
  record LateSwept(long throughId, List<Integer> regions) implements ToController {}

  /**
   * The latest deletes that one region has committed, and has purged from the store.
   *
   * @param awaited what its purge waits for, if anything
   */
  record RegionProgress(int region, long appliedThrough, long purgedThrough, String awaited) {}
}
