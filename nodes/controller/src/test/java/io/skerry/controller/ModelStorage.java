package io.skerry.controller;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.Loop;
import io.skerry.control.StorageLink;
import io.skerry.control.StoreMonitor;
import io.skerry.control.wire.RegionOrder;
import io.skerry.control.wire.RegionReport;
import io.skerry.control.wire.RegionReport.Phase;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Log;
import io.skerry.logclient.LogClient;
import io.skerry.logclient.RegionState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A storage node with no data: it obeys orders, claims in the log, and shows a made-up load. */
final class ModelStorage implements StorageLink.Listener {
  static final long BUFFER_LIMIT = 1 << 20;

  private final class Held implements Log.WriterListener {
    final int id;
    Log.@Nullable RegionWriter writer;
    Log.Call pending = () -> {};
    Loop.Timer lateDeath = () -> {};
    Checkpoint checkpoint = Checkpoint.NONE;
    long committed;
    boolean publishing;

    Held(int id) {
      this.id = id;
    }

    void claim(long epoch) {
      pending =
          log.claim(
              id,
              epoch - 1,
              this,
              result -> {
                switch (result) {
                  case Log.ClaimResult.Won won -> {
                    writer = won.writer();
                    checkpoint = won.state().checkpoint();
                    committed = won.state().nextSequence() - 1;
                    open();
                  }
                  case Log.ClaimResult.Lost lost -> onFenced(lost.state());
                }
              });
    }

    /** Reports that it leads, and dies soon after if that means replaying a poisoned region. */
    void open() {
      boolean held = orders.get(id) instanceof RegionOrder.Lead lead && lead.held();
      boolean poisoned = cluster.poisoned.contains(id) || cluster.stalling.contains(id);
      link.report(
          RegionReport.leading(
              id, epochOf(id), cluster.pauseMicros, held || poisoned || replaysSlowly, held));
      if (poisoned && !held) {
        Consumer<String> harm = cluster.stalling.contains(id) ? cluster::stall : cluster::crash;
        context.loop().after(Duration.ofMillis(300), () -> harm.accept(context.self().id()));
      }
      if (cluster.killingLate.contains(id) && !held) {
        lateDeath.cancel();
        lateDeath =
            context.loop().after(Duration.ofSeconds(40), () -> cluster.crash(context.self().id()));
      }
    }

    void close() {
      pending.cancel();
      lateDeath.cancel();
      publishing = false;
      if (writer != null) {
        writer.close();
        writer = null;
      }
    }

    @Override
    public void onCommitted(long sequence, Slice entry, boolean receiptSent) {
      committed = sequence;
    }

    @Override
    public void onFenced(RegionState state) {
      close();
      link.report(RegionReport.of(id, Phase.DEPOSED, state.epoch()));
    }

    @Override
    public void onFlushWanted() {}
  }

  final StorageLink link;
  final Map<Integer, RegionOrder> orders = new TreeMap<>();
  boolean declining;
  boolean opensNothing;
  boolean replaysSlowly;
  boolean logSilent;
  boolean backlogged;
  double scanCost;
  private final ModelCluster cluster;
  private final NodeContext context;
  private final Log log;
  private final Map<Integer, Held> held = new TreeMap<>();

  ModelStorage(ModelCluster cluster, NodeContext context) {
    this.cluster = cluster;
    this.context = context;
    log = new LogClient(context);
    link = new StorageLink(context, new StoreMonitor(context), this);
    context.loop().after(cluster.start, () -> link.setReady(true));
    link.setReady(cluster.start.isZero());
  }

  long epochOf(int region) {
    Held one = held.get(region);
    return one == null || one.writer == null ? 0 : one.writer.epoch();
  }

  void finishReplays() {
    replaysSlowly = false;
    held.values().stream().filter(region -> region.writer != null).forEach(Held::open);
  }

  /** Appends to every region that it leads, which is also how it learns of a fence. */
  void write() {
    for (Held region : held.values()) {
      if (region.writer != null) {
        region.writer.append(Slice.of(new byte[1]));
      }
    }
  }

  @Override
  public void onOrder(RegionOrder order) {
    int id = order.region();
    orders.put(id, order);
    if (order instanceof RegionOrder.Lead lead && epochOf(id) >= lead.epoch()) {
      held.get(id).open();
      return;
    }
    Held region = held.computeIfAbsent(id, Held::new);
    region.close();
    switch (order) {
      case RegionOrder.Drop _ -> {
        held.remove(id);
        orders.remove(id);
      }
      case RegionOrder.Follow _ -> link.report(RegionReport.of(id, Phase.FOLLOWING, 0));
      case RegionOrder.Lead _ when opensNothing -> {}
      case RegionOrder.Lead lead when lead.from().isEmpty() -> region.claim(lead.epoch());
      case RegionOrder.Lead lead when declining ->
          link.report(RegionReport.declined(id, lead.epoch(), "no room"));
      case RegionOrder.Lead lead -> {
        link.report(RegionReport.of(id, Phase.CATCHING_UP, 0));
        region.pending =
            context.loop().after(cluster.catchUp, () -> region.claim(lead.epoch()))::cancel;
      }
    }
  }

  @Override
  public void onFlushWanted(int id, long sequence) {
    Held region = held.get(id);
    if (region != null
        && region.writer != null
        && !region.publishing
        && region.checkpoint.sequence() < sequence) {
      Checkpoint next =
          region.checkpoint.next(region.committed, "m" + context.loop().random().nextLong());
      region.publishing = true;
      region.writer.publish(
          next,
          () -> {
            region.checkpoint = next;
            region.publishing = false;
          });
    }
  }

  /** Each region takes a hundredth of the threads' time, if the node has its CPU. */
  @Override
  public StorageLink.Scans takeScans() {
    int permille = (int) (10 * held.size() * scanCost);
    return new StorageLink.Scans(permille, permille > 500 ? 900_000 : 30_000);
  }

  @Override
  public boolean logSilent() {
    return logSilent;
  }

  @Override
  public StorageLink.Usage usage() {
    return new StorageLink.Usage(
        0, BUFFER_LIMIT, cluster.tableBytesPerRegion * held.size(), BUFFER_LIMIT);
  }

  @Override
  public StorageLink.RegionUsage usage(int region) {
    cluster.regionsMeasured++;
    // A child has its share of all that its formatted region would have.
    List<Integer> lineage = lineageOf(region);
    int halvings = lineage.size() - 1;
    int formatted = lineage.getLast();
    return new StorageLink.RegionUsage(
        cluster.written(formatted) >> halvings,
        cluster.buffers[formatted] >> halvings,
        cluster.fileBytes.getOrDefault(formatted, 0L) >> halvings,
        (cluster.readRates.getOrDefault(formatted, 0L)
                * (cluster.world.nowNanos() / 1_000_000)
                / 1000)
            >> halvings,
        0);
  }

  @Override
  public String hotKey(int region) {
    return cluster.hotKeys.getOrDefault(lineageOf(region).getLast(), "");
  }

  private List<Integer> lineageOf(int region) {
    return region < cluster.regions() ? List.of(region) : layout().lineage(region).boxed().toList();
  }

  @Override
  public void onSealWanted(int region) {
    int first = layout().firstChild(region);
    for (ModelStorage node : cluster.storage.values()) {
      for (int child = first; child <= first + 1; child++) {
        int id = child;
        cluster.world.host(node.context.self().id()).post(() -> node.inherit(id));
      }
    }
  }

  private void inherit(int child) {
    if (held.containsKey(child) && held.get(child).checkpoint.version() == 0) {
      onFlushWanted(child, 1);
    }
  }

  private RegionLayout layout() {
    return RegionLayout.of(context.cluster(), link.settings());
  }

  @Override
  public boolean waitsForStore() {
    return backlogged;
  }
}
