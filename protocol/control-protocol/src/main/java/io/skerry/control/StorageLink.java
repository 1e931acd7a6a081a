package io.skerry.control;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.control.timing.Responder;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.Delta;
import io.skerry.control.wire.Fact;
import io.skerry.control.wire.Feed;
import io.skerry.control.wire.FeedCursor;
import io.skerry.control.wire.NodeStatus;
import io.skerry.control.wire.RegionOrder;
import io.skerry.control.wire.RegionReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A storage node's link: orders come in, and reports and load go out. */
public final class StorageLink extends ControlLink {
  private final Listener listener;
  private final Map<Integer, RegionOrder> orders = new TreeMap<>();
  private final Feed reports = new Feed();
  private final LoadMeter meter;
  private final StoreMonitor store;
  private final Responder responder;
  private final LogCaller logCaller;
  private FeedCursor cursor = new FeedCursor(reports);
  private @Nullable LongFunction<ControlMessage.DeleteProgress> deleter;
  private @Nullable Function<ControlMessage.SweepLate, ControlMessage.LateSwept> lateSweeper;
  private Scans scans = Scans.NONE;
  private boolean sendScheduled;
  private boolean hasOrders;

  /** The storage node. It is never given an order from inside a call to the link. */
  public interface Listener {
    /** A region's order has changed. Orders last until replaced, with or without a controller. */
    void onOrder(RegionOrder order);

    /**
     * An operator waits until the region's checkpoint reaches this sequence. Repeated until it
     * does, so a node that does not lead the region, or is already flushing that far, ignores it.
     */
    void onFlushWanted(int region, long sequence);

    /** The region's children are open. Repeated until they have its data. */
    default void onSealWanted(int region) {}

    /** Asked once a second. */
    Usage usage();

    /** Asked of regions that the node leads, or did a moment ago. */
    RegionUsage usage(int region);

    /** The selector of the partition that has most of a led region's writes; empty if none has. */
    default String hotKey(int region) {
      return "";
    }

    /** Whether a flush, or a region that is being opened, is waiting for the object store. */
    boolean waitsForStore();

    /** Whether no log node answers this one, so that its regions would be better off elsewhere. */
    default boolean logSilent() {
      return false;
    }

    /** See {@link NodeStatus.Storage#nameKeptApart}. */
    default String nameKeptApart() {
      return "";
    }

    /** See {@link NodeStatus.Storage#lostFile}. */
    default String lostFile() {
      return "";
    }

    /** See {@link NodeStatus.Storage#followersWithoutRoom}. */
    default int followersWithoutRoom() {
      return 0;
    }

    /** Asked once a second. */
    default Backlog backlog() {
      return new Backlog(List.of(), 0, -1, 0);
    }

    /** Asked once a second, and tells of the time since. */
    default Scans takeScans() {
      return Scans.NONE;
    }

    /** Whether work waits for a topic of which no leader answers. */
    default boolean missesLogLeader() {
      return false;
    }
  }

  /** A node's memory. See {@link NodeStatus.Storage}. */
  public record Usage(long bufferBytes, long bufferLimit, long tableBytes, long tableLimit) {
    public Usage(long bufferBytes, long bufferLimit) {
      this(bufferBytes, bufferLimit, 0, 0);
    }
  }

  /** Its wide scans. See {@link NodeStatus.Storage}. */
  public record Scans(int busyPermille, long waitMicros) {
    public static final Scans NONE = new Scans(0, 0);
  }

  /** What waits for the object store. See {@link NodeStatus.Storage}. */
  public record Backlog(
      List<Integer> slowedRegions, long spilledBytes, int furthestBehind, long secondsLeft) {}

  /**
   * One region's memory and traffic.
   *
   * @param writtenBytes a running count of the bytes of writes taken as leader, from any origin
   * @param readWork a running count of the points that were read, or work like it. One costs a node
   *     about as much as a byte of writes
   * @param unlabelledLead see {@link NodeStatus.Storage#unlabelledLead}
   */
  public record RegionUsage(
      long writtenBytes, long bufferBytes, long fileBytes, long readWork, int unlabelledLead) {
    public RegionUsage(long writtenBytes, long bufferBytes) {
      this(writtenBytes, bufferBytes, 0, 0, 0);
    }
  }

  public StorageLink(NodeContext context, StoreMonitor store, Listener listener) {
    super(context);
    this.store = store;
    meter = new LoadMeter(listener::usage);
    this.listener = listener;
    logCaller = new LogCaller(context);
    responder = Responder.start(context, () -> 0);
  }

  /** Tells the controller of a region's new phase. A drop needs no report. */
  public void report(RegionReport report) {
    boolean wanted = report.blank() || orders.containsKey(report.region());
    if (report.holdsEpoch() && orders.get(report.region()) instanceof RegionOrder.Lead lead) {
      meter.add(lead, context.loop().nowNanos());
    } else {
      meter.remove(report.region());
    }
    if (wanted && reports.put(report) && !sendScheduled) {
      sendScheduled = true;
      context.loop().atTurnEnd(this::sendReports);
    }
  }

  /** Has the controller's surveys of deletes answered from now on. */
  public void onDeleteSurvey(LongFunction<ControlMessage.DeleteProgress> answer) {
    deleter = answer;
  }

  public void onSweepLate(Function<ControlMessage.SweepLate, ControlMessage.LateSwept> step) {
    lateSweeper = step;
  }

  /** Whether this process has had its orders, even if there are none. */
  public boolean hasOrders() {
    return hasOrders;
  }

  @Override
  protected NodeStatus status() {
    Usage usage = listener.usage();
    Backlog backlog = listener.backlog();
    return new NodeStatus.Storage(
        meter.bytesPerSecond(),
        usage.bufferBytes(),
        usage.bufferLimit(),
        meter.largestRegionBytes(),
        listener.logSilent(),
        store.troubled(),
        store.uploadMicros(),
        meter.memoryBytes(),
        listener.nameKeptApart(),
        listener.lostFile(),
        listener.followersWithoutRoom(),
        backlog.slowedRegions(),
        backlog.spilledBytes(),
        backlog.furthestBehind(),
        backlog.secondsLeft(),
        meter.readsPerSecond(),
        usage.tableBytes(),
        usage.tableLimit(),
        meter.emptyRegions(),
        meter.unlabelledLead(),
        scans.busyPermille(),
        scans.waitMicros());
  }

  @Override
  protected void apply(Delta delta) {
    hasOrders = true;
    Map<Integer, RegionOrder> changes = new TreeMap<>();
    if (delta.base() == 0) {
      orders.keySet().forEach(region -> changes.put(region, new RegionOrder.Drop(region)));
    }
    for (Fact fact : delta.facts()) {
      if (fact instanceof RegionOrder order) {
        changes.put(order.region(), order);
      }
    }
    changes.values().forEach(this::obey);
  }

  private void obey(RegionOrder order) {
    if (order.blank()) {
      if (orders.remove(order.region()) != null) {
        report(RegionReport.of(order.region(), RegionReport.Phase.CLOSED, 0));
        listener.onOrder(order);
      }
    } else if (!order.equals(orders.put(order.region(), order))) {
      listener.onOrder(order);
    }
  }

  @Override
  protected void handle(Address from, ControlMessage message) {
    switch (message) {
      case ControlMessage.Survey survey when survey.session().equals(session()) ->
          send(from, new ControlMessage.Loads(context.self().id(), meter.loads(listener::hotKey)));
      case ControlMessage.Seal seal when seal.session().equals(session()) ->
          listener.onSealWanted(seal.region());
      case ControlMessage.ProbeStore(long round) -> store.probe(round, done -> send(from, done));
      case ControlMessage.DeleteSurvey(long heldFrom) when deleter != null ->
          send(from, deleter.apply(heldFrom));
      case ControlMessage.SweepLate order when lateSweeper != null ->
          send(from, lateSweeper.apply(order));
      case ControlMessage.Flush flush when flush.session().equals(session()) -> {
        for (int i = 0; i < flush.regions().length; i++) {
          listener.onFlushWanted(flush.regions()[i], flush.sequences()[i]);
        }
      }
      default -> {}
    }
  }

  @Override
  protected void sessionStarted() {
    cursor = new FeedCursor(reports);
    sendReports();
  }

  @Override
  protected void acknowledged(ControlMessage.Ack ack) {
    cursor.acknowledge(ack.received());
    reports.forgetBlanksThrough(ack.received());
  }

  @Override
  protected void beforeBeat(boolean withStatus) {
    if (withStatus) {
      meter.sample(context.loop().nowNanos());
      scans = listener.takeScans();
      responder.reportLosses(active());
    }
    Address controller = active();
    if (controller != null && listener.missesLogLeader()) {
      logCaller.complain(controller);
    }
    store.beat(listener.waitsForStore());
    cursor.beat();
    sendReports();
  }

  private void sendReports() {
    sendScheduled = false;
    cursor
        .next()
        .ifPresent(
            delta ->
                sendToActive(new ControlMessage.Reports(context.self().id(), session(), delta)));
  }
}
