package io.skerry.controller.cluster;

import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.control.wire.Feed;
import io.skerry.control.wire.FeedCursor;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.control.wire.NodeStatus;
import io.skerry.control.wire.RegionReport;
import io.skerry.control.wire.Session;
import io.skerry.control.wire.TopicStatus;
import io.skerry.controller.state.Change.NodeRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the active controller knows of one node. Only {@link #record} is durable. */
public final class Member {
  /** One process of the node, from the moment that it took up a session. */
  public static final class Incarnation {
    /** A node obeys a delta in one turn, in which it sends no heartbeat and takes no write. */
    private static final int ORDERS_UNDER_WAY = 1_000;

    public final long id;
    public final Session session;
    public final Feed orders = new Feed();
    public final FeedCursor cursor;
    public final Map<Integer, RegionReport> reports = new TreeMap<>();
    public long reportsVersion;
    public long acknowledgedVersion = -1;
    long lastInStepAt;
    public boolean ready;
    public boolean leaving;
    boolean identifying;
    public Optional<GatewayIdentity> identity = Optional.empty();
    public List<TopicStatus> replicas = List.of();

    /**
     * Starts with nothing known.
     *
     * @param shared the feed to send in place of the process's own orders
     */
    public Incarnation(long id, Session session, @Nullable Feed shared) {
      this.id = id;
      this.session = session;
      cursor = shared == null ? new FeedCursor(orders, ORDERS_UNDER_WAY) : new FeedCursor(shared);
    }

    /** Whether a storage node has said what it holds. Until then it gets no orders. */
    public boolean reported() {
      return reportsVersion > 0;
    }

    private boolean leadsNothing() {
      return reported() && reports.values().stream().noneMatch(RegionReport::holdsEpoch);
    }
  }

  /** Whether the node is there. */
  public enum Presence {
    /** It is heard, or not yet overdue, but has no session with this controller. */
    EXPECTED,
    UP,
    DOWN
  }

  /** The latest record, which may not be committed yet. */
  public NodeRecord record;

  Presence presence = Presence.EXPECTED;
  public boolean forgotten;
  public long presenceChangedAt;
  public @Nullable Incarnation process;

  /** The regions that it leads or is about to, by the latest placements. */
  public final Set<Integer> leads = new TreeSet<>();

  /** The regions that it follows, by the latest placements. */
  public final Set<Integer> follows = new TreeSet<>();

  /** The regions in whose committed placement it has any part. */
  public final Set<Integer> involved = new TreeSet<>();

  /** The regions that left when its process stopped in good order, and should come back. */
  public final Set<Integer> away = new TreeSet<>();

  /** How many of {@link #leads} are in each topic. */
  private int[] leadsByTopic = {};

  public int movesIn;
  public int movesOut;
  public long avoidUntil;

  /** Its writes and reads as last reported, and then adjusted by each placement. */
  public long load;

  /** The region with the most load at its last survey. It may have left since. */
  public @Nullable Region busiest;

  /** What a log node last reported. */
  public long journalBytesPerSecond;

  /** The share of the time for which a log node's loop runs. */
  public int loopPercent;

  public boolean lowOnDisk;
  public long lowOnDiskSince;

  /** See {@link NodeStatus#secondsLeft}. */
  public long logSecondsLeft;

  /** Whether a log node cannot use the object store, and so can neither join nor change a topic. */
  public boolean storeless;

  /** The logs of other histories that a log node keeps. */
  public List<String> logsAside = List.of();

  /** How many more reports come too soon to show the traffic of regions that have just arrived. */
  private int reportsTooEarly;

  public NodeStatus.Storage storage = NodeStatus.Storage.NOTHING;

  public final StoreHealth health = new StoreHealth();
  public final Pace pace = new Pace();
  public final Share share = new Share();
  public final Saturation saturation = new Saturation();

  /** For how many seconds it has said that the log is silent, while every topic had a leader. */
  int secondsCutOff;

  /** Whether the {@code RollCall} holds that the gateways cannot reach it. */
  public boolean unreachable;

  /** How many rounds running have said otherwise than {@link #unreachable}. */
  public int roundsToTheContrary;

  /** What a gateway last reported. */
  public long writeWaitMicros;

  /** Why a gateway cannot serve every region, by the {@code RollCall}; empty if it can. */
  public String cutOffCause = "";

  Member(NodeRecord record) {
    this.record = record;
  }

  public String id() {
    return record.info().id();
  }

  public Role role() {
    return record.info().role();
  }

  public String zone() {
    return record.info().zone();
  }

  public Address address() {
    return record.info().address();
  }

  public boolean up() {
    return presence == Presence.UP;
  }

  public boolean down() {
    return presence == Presence.DOWN;
  }

  /** Whether its work should go elsewhere, for good or for the rest of the process's life. */
  public boolean evacuating() {
    return record.drained() || (up() && process != null && process.leaving);
  }

  /** Whether its regions should go elsewhere at once, without its help. */
  public boolean relieved() {
    return health.relieved() || pace.slow();
  }

  /** Why it is given no region though it is up; empty if it is neither sick nor slow. */
  public String ailment() {
    if (health.sick()) {
      return id() + " is sick: " + health.cause();
    }
    return pace.slow() ? id() + " is slow: " + pace.evidence() : "";
  }

  /** Whether it may be given work. A slow log node may still be given a replica to follow. */
  public boolean usable() {
    return up()
        && !evacuating()
        && !health.sick()
        && process != null
        && (role() != Role.STORAGE || (process.reported() && !pace.slow()));
  }

  /**
   * Whether no region depends on it. A caretaker leads though no placement names it, so a live
   * storage node must say so itself.
   */
  public boolean holdsNoRegion() {
    return involved.isEmpty()
        && leads.isEmpty()
        && (role() != Role.STORAGE || down() || (process != null && process.leadsNothing()));
  }

  public boolean cannotTakeReplica() {
    return lowOnDisk || storeless;
  }

  public int leadsIn(int topic) {
    return topic < leadsByTopic.length ? leadsByTopic[topic] : 0;
  }

  void countLead(int topic, int change) {
    if (topic >= leadsByTopic.length) {
      leadsByTopic = Arrays.copyOf(leadsByTopic, topic + 1);
    }
    leadsByTopic[topic] += change;
  }

  void expectTraffic(long regionLoad) {
    load += regionLoad;
    if (reportsTooEarly == 0) {
      reportsTooEarly = 2;
    }
  }

  public void onStatus(NodeStatus.Storage status) {
    storage = status;
    share.onStatus(status);
    long reported = status.bytesPerSecond() + status.readsPerSecond();
    load = reportsTooEarly > 0 ? Math.max(load, reported) : reported;
    reportsTooEarly = Math.max(0, reportsTooEarly - 1);
  }

  public @Nullable RegionReport report(int region) {
    return process == null ? null : process.reports.get(region);
  }

  /** Whether it leads the region, and has applied all that earlier leaders wrote. */
  public boolean hasReplayed(int region) {
    RegionReport report = report(region);
    return report != null && report.phase() == RegionReport.Phase.LEADING && !report.replaying();
  }

  public boolean reports(int region, RegionReport.Phase phase) {
    RegionReport report = report(region);
    return report != null && report.phase() == phase;
  }
}
