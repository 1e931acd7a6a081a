package io.skerry.storage;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Node;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.Loop;
import io.skerry.control.StorageLink;
import io.skerry.control.StoreMonitor;
import io.skerry.control.wire.RegionOrder;
import io.skerry.logclient.LogClient;
import io.skerry.lsm.FileStore;
import io.skerry.query.cache.ResultCache;
import io.skerry.query.node.ReadService;
import io.skerry.query.node.RegionSource;
import io.skerry.rows.Digests;
import io.skerry.storage.data.Snapshots;
import io.skerry.storage.files.Compactor;
import io.skerry.storage.files.FileWorkers;
import io.skerry.storage.files.FlushOutlook;
import io.skerry.storage.files.Flusher;
import io.skerry.storage.files.Janitor;
import io.skerry.storage.files.ResultKeeper;
import io.skerry.storage.files.Uploader;
import io.skerry.storage.memory.Governor;
import io.skerry.storage.region.ActiveGatewayCheck;
import io.skerry.storage.region.CacheWarmer;
import io.skerry.storage.region.Failovers;
import io.skerry.storage.region.Leader;
import io.skerry.storage.region.PageLoads;
import io.skerry.storage.region.PeerCopies;
import io.skerry.storage.region.Peers;
import io.skerry.storage.region.Region;
import io.skerry.storage.region.Regions;
import io.skerry.storage.region.Reminders;
import io.skerry.storage.region.TableLoads;
import io.skerry.storage.region.Workers;
import io.skerry.storage.region.WriteService;
import io.skerry.storage.services.Lineage;
import io.skerry.storage.services.MemoryBudget;
import io.skerry.storage.services.NamesKeptApart;
import io.skerry.storage.services.Removals;
import io.skerry.storage.services.Services;
import io.skerry.storage.services.Spiller;
import io.skerry.storage.services.StorageMetrics;
import io.skerry.storage.services.StorageSettings;
import io.skerry.storage.services.Turns;
import io.skerry.write.PartEntry;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A storage node's whole logic: it puts the parts together and keeps their few timers. */
public final class StorageNode implements Node {
  private static final Duration BUSY_TICK = Duration.ofMillis(100);
  private static final Duration CALM_TICK = Duration.ofMillis(800);
  private static final Duration IDLE_TICK = Duration.ofSeconds(1);

  /**
   * Each region is checked for expired files, and may be swept, once in so many deletion delays.
   */
  private static final int DELAYS_PER_ROUND = 6;

  private static final Duration SWEEP_PERIOD = Duration.ofMinutes(30);
  private static final int SWEEPS_PER_ROUND = 12;

  /** About 30 times what a review takes for a region. */
  private static final long REVIEW_GAP_NANOS_PER_REGION = 150_000;

  private static final int REGIONS_WITHOUT_GAP = 400;

  private final Loop loop;
  private final Regions regions;
  private final Services services;
  private final Workers workers;
  private final Governor governor;
  private final Snapshots snapshots;
  private final ReadBarrier reads;
  private final ReadService scans;
  private final Deleter deleter;
  private final DoubtfulUploads doubts;
  private final PeerCopies peerCopies;
  private final StorageLink link;

  /** The regions that may still be waiting for a manifest. */
  private final Set<Region> opening = new LinkedHashSet<>();

  /** Orders for regions of splits that this node has yet to hear of. */
  private final Map<Integer, RegionOrder> early = new TreeMap<>();

  private Loop.Timer tick;
  private Loop.@Nullable Timer putOffReview;
  private long reviewedNanos;
  private long roundNanos;
  private long rounds;
  private int roundLevel;
  private boolean reviewScheduled;
  private boolean ready;

  public StorageNode(NodeContext process, StorageSettings settings) {
    StoreMonitor store = new StoreMonitor(process);
    NodeContext context = store.monitoredContext();
    loop = context.loop();
    Lineage lineage = new Lineage(context.cluster());
    var files =
        new FileStore(
            context.store(),
            context.disk(),
            context.metrics(),
            settings.lsm(),
            loop::nowNanos,
            loop::wallMillis);
    var memory = new MemoryBudget(settings, this::reviewSoon);
    var metrics = new StorageMetrics(context.metrics());
    services =
        new Services(
            context,
            settings,
            new LogClient(context, this::review),
            files,
            memory,
            metrics,
            new PartEntry(),
            new Digests(loop.random().nextLong()),
            new Removals(),
            lineage,
            new Turns(loop),
            new NamesKeptApart(loop),
            new Spiller(loop, files, memory, metrics, settings.spillBytes()));
    regions = new Regions(lineage, context.self().address(), services.log());
    snapshots = new Snapshots(services);
    link = new StorageLink(context, store, new Orders());
    link.watchSettings(services.removals()::update);
    link.watchSettings(this::onSettings);
    WriteService writes = new WriteService(services, regions, this::tickNow);
    Janitor janitor = new Janitor(services, snapshots);
    var results =
        new ResultCache(settings.reads().resultCacheBytes(), loop::nowNanos, context.metrics());
    var keeper = new ResultKeeper(services, results, janitor);
    Peers peers = new Peers(context.network(), regions, janitor, keeper);
    snapshots.onTaken(new Reminders(services, regions, snapshots, peers)::onReader);
    services.spiller().onLoss(() -> List.copyOf(regions.all()).forEach(Region::replayIfFileLost));
    var flusher = new Flusher(services);
    var uploader = new Uploader(services);
    TableLoads tableLoads = new TableLoads(services);
    workers =
        new Workers(
            writes,
            peers,
            link::report,
            new FileWorkers(
                flusher,
                uploader,
                new FlushOutlook(flusher, services.spiller(), uploader),
                new Compactor(services, uploader, link::adopt),
                janitor,
                keeper),
            new Failovers(loop, new ActiveGatewayCheck(context, link, writes.gateways())),
            new CacheWarmer(services, keeper, tableLoads),
            tableLoads,
            new PageLoads(services));
    doubts = new DoubtfulUploads(context);
    peerCopies = new PeerCopies(services, regions);
    deleter = new Deleter(services, workers, regions, doubts);
    link.onDeleteSurvey(deleter::survey);
    link.onSweepLate(deleter::sweepLate);
    CacheSweeper sweeper = new CacheSweeper(services, regions, snapshots);
    sweeper.start();
    // Until a node has its regions, a wipe would empty the cache that they are about to need.
    // A late upload would reach the cache and the store after the answer.
    link.onWipe(
        wipe -> {
          long id = ready && !janitor.awaitsLateUpload() ? wipe.throughId() : 0;
          return Math.min(sweeper.wipe(id), doubts.settledThrough(id));
        });
    link.reportDoubt(doubts::left);
    governor = new Governor(services, workers, regions);
    reads = new ReadBarrier(services, regions, snapshots, link, workers.warmer());
    scans = new ReadService(context, reads, results, settings.reads());
    reviewedNanos = loop.nowNanos();
    roundNanos = loop.nowNanos();
    roundLevel = context.formats().level();
    tick = loop.after(BUSY_TICK, this::tick);
  }

  /** True once the node has had its orders and carried them out, and from then on. */
  @Override
  public boolean ready() {
    return ready;
  }

  @Override
  public void prepareToStop(Runnable done) {
    var last = new LastManifests(services, regions);
    link.leave(() -> last.await(() -> scans.prepareToStop(() -> doubts.stop(done))));
  }

  /** The regions as the read service sees them. */
  public RegionSource regionSource() {
    return reads;
  }

  /** Takes orders as if from the controller. */
  StorageLink.Listener orders() {
    return new Orders();
  }

  Deleter deleter() {
    return deleter;
  }

  Regions regions() {
    return regions;
  }

  Services services() {
    return services;
  }

  private void onSettings(ClusterSettings settings) {
    services.lineage().update(settings);
    regions.all().forEach(region -> region.owedDeletes().update());
    regions.all().forEach(region -> region.data().changes().onSettings());
    List.copyOf(early.values()).forEach(orders()::onOrder);
  }

  private void reviewSoon() {
    if (!reviewScheduled) {
      reviewScheduled = true;
      loop.atTurnEnd(this::review);
    }
  }

  /** A review looks at every region, so with thousands it is put off, or it would fill the loop. */
  private void review() {
    long wait =
        reviewedNanos
            + REVIEW_GAP_NANOS_PER_REGION * (regions.all().size() - REGIONS_WITHOUT_GAP)
            - loop.nowNanos();
    if (wait <= 0) {
      reviewNow();
    } else if (putOffReview == null) {
      putOffReview = loop.after(Duration.ofNanos(wait), this::reviewNow);
    }
  }

  private void reviewNow() {
    if (putOffReview != null) {
      putOffReview.cancel();
      putOffReview = null;
    }
    reviewedNanos = loop.nowNanos();
    reviewScheduled = false;
    services.metrics().publishParts();
    governor.review();
    snapshots.revokeExcess();
  }

  private void tickNow() {
    tick.cancel();
    reviewedNanos = loop.nowNanos() - REVIEW_GAP_NANOS_PER_REGION * regions.all().size();
    tick();
  }

  private void tick() {
    review();
    workers.files().uploader().tick();
    workers.files().compactor().tick();
    workers.files().janitor().tick();
    doubts.tick();
    peerCopies.tick();
    long roundPeriod = services.settings().deletionDelay().toNanos() * DELAYS_PER_ROUND;
    int level = services.context().formats().level();
    if (loop.nowNanos() - roundNanos > roundPeriod || level > roundLevel) {
      roundNanos = loop.nowNanos();
      lookOverFiles(level > roundLevel ? 1 : roundsPerSweep(roundPeriod));
      roundLevel = level;
    }
    workers.files().results().takeDue().ifPresent(this::offerResults);
    if (!ready && link.hasOrders() && regions.all().stream().allMatch(Region::settled)) {
      ready = true;
      link.setReady(true);
    }
    tick = loop.about(tickPeriod(), this::tick);
  }

  private Duration tickPeriod() {
    if (ready && !workers.writes().gateways().anyActive()) {
      return IDLE_TICK;
    }
    boolean calm = ready && !workers.writes().gateways().restricted() && governor.calm();
    return calm ? CALM_TICK : BUSY_TICK;
  }

  private void offerResults(IntPredicate isDue) {
    for (Region region : regions.all()) {
      Leader leader = isDue.test(region.id()) ? region.openLeader() : null;
      if (leader != null) {
        workers.files().results().offer(leader.checkpointer());
      }
    }
  }

  /**
   * Each sweep is two listings, so a short deletion delay does not hasten those of many regions.
   */
  private long roundsPerSweep(long periodNanos) {
    long most = Math.max(1, SWEEP_PERIOD.toNanos() / Math.max(1, periodNanos));
    return Math.clamp(regions.all().size() / SWEEPS_PER_ROUND, 1, most);
  }

  private void lookOverFiles(long roundsPerSweep) {
    rounds++;
    for (Region region : regions.all()) {
      Leader leader = region.openLeader();
      if (leader != null) {
        workers.files().compactor().offer(leader.checkpointer());
      }
      if (leader != null
          && region.data().checkpoint().version() > 0
          && (region.id() + rounds) % roundsPerSweep == 0) {
        workers.files().janitor().sweepLater(leader.checkpointer());
      }
    }
  }

  private final class Orders implements StorageLink.Listener {
    private final LostFiles lostFiles = new LostFiles(services, regions);

    @Override
    public void onOrder(RegionOrder order) {
      early.remove(order.region());
      RegionLayout layout = services.lineage().layout();
      if (!order.blank() && !layout.isLive(order.region())) {
        // A restored log may not know that a retired region was sealed, so it must never be opened.
        if (!layout.isRetired(order.region())) {
          early.put(order.region(), order);
        }
        return;
      }
      Region region = regions.get(order.region());
      if (region == null && order instanceof RegionOrder.Drop) {
        // It may be of a split that this node has yet to hear of.
        return;
      } else if (region == null) {
        region = new Region(order.region(), services, workers);
        regions.add(region);
      }
      region.obey(order);
      opening.add(region);
      if (order instanceof RegionOrder.Drop) {
        regions.remove(region);
      }
    }

    @Override
    public void onFlushWanted(int id, long sequence) {
      Region region = regions.get(id);
      if (region != null && region.role() instanceof Leader leader) {
        leader.flushThrough(sequence);
      }
    }

    @Override
    public void onSealWanted(int id) {
      Region region = regions.get(id);
      Leader leader = region == null ? null : region.openLeader();
      if (leader != null && services.lineage().layout().firstChild(id) != RegionLayout.UNSPLIT) {
        leader.lifecycle().seal();
      }
    }

    @Override
    public boolean logSilent() {
      return services.log().silent();
    }

    @Override
    public boolean missesLogLeader() {
      return services.log().missesLeader();
    }

    @Override
    public String nameKeptApart() {
      return services.namesKeptApart().latest();
    }

    @Override
    public String lostFile() {
      return lostFiles.latest();
    }

    @Override
    public int followersWithoutRoom() {
      return (int) regions.all().stream().filter(Region::lacksRoomToFollow).count();
    }

    @Override
    public StorageLink.Scans takeScans() {
      var reading = scans.wideScans().take();
      return new StorageLink.Scans(reading.busyPermille(), reading.waitMicros());
    }

    @Override
    public StorageLink.Backlog backlog() {
      return governor.backlog();
    }

    @Override
    public StorageLink.Usage usage() {
      return new StorageLink.Usage(
          services.memory().used(),
          services.memory().limit(),
          governor.wantedTableBytes(),
          services.memory().tableLimit());
    }

    @Override
    public StorageLink.RegionUsage usage(int id) {
      Region region = regions.get(id);
      return region != null && region.role() instanceof Leader leader
          ? new StorageLink.RegionUsage(
              leader.intake().writtenBytes(),
              region.data().bytes(),
              region.data().fileBytes(),
              region.data().readWork(),
              leader.intake().unlabelledLead())
          : new StorageLink.RegionUsage(0, 0);
    }

    @Override
    public String hotKey(int id) {
      Region region = regions.get(id);
      return region != null && region.role() instanceof Leader leader
          ? leader.intake().hotKey()
          : "";
    }

    @Override
    public boolean waitsForStore() {
      opening.removeIf(region -> !region.awaitsManifest());
      return workers.files().uploader().busy() || opening.stream().anyMatch(Region::described);
    }
  }
}
