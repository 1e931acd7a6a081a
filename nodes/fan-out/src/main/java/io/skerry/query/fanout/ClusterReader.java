package io.skerry.query.fanout;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.control.RouteTable;
import io.skerry.control.timing.Phases;
import io.skerry.logclient.Log;
import io.skerry.promql.model.QueryBudget;
import io.skerry.query.ReadSettings;
import io.skerry.query.protocol.ReadMessage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Starts reads and carries their messages. Lives on a gateway's loop.
 *
 * {@snippet :
 * var request = ReadRequest.of(ReadTask.StreamPoints.of(selection), context.cluster(), false);
 * reader.start(request, memory.newBudget(), listener); // SeriesStreamReader decodes each chunk
 * }
 */
public final class ClusterReader {
  static final Duration TICK = Duration.ofMillis(250);

  /** How long reads wait until they ask their nodes, and then for those. */
  record Timing(Metrics.Durations turn, Phases nodes) {
    Timing(Metrics metrics, String subject) {
      this(Phases.of(metrics, subject, "turn"), new Phases(metrics, subject));
    }
  }

  final Loop loop;
  final String machine;
  final RouteTable routes;
  final ReadSettings settings;
  final Metrics.Counter retries;
  final LongSupplier settingsVersion;
  final Runnable onSilence;
  final Admission admission;
  final ReadIndexRounds confirmations;
  final SummaryCopies summaries;

  // Of reads that ask one node, several, and most regions. Streams are not timed.
  final Timing narrowReads;
  final Timing wideReads;
  final Timing fleetReads;

  /** How many the cluster had before any split. */
  final int formattedRegions;

  private final Network.Channel<ReadMessage> channel;
  private final Map<Long, NodeScan> scans = new LinkedHashMap<>();
  private boolean ticking;

  /** How many streaming reads are under way. */
  int streams;

  /** Calls {@code onSilence} again and again while a read cannot reach a storage node. */
  public ClusterReader(
      NodeContext context,
      RouteTable routes,
      Log.Confirmer log,
      ReadSettings settings,
      LongSupplier settingsVersion,
      Runnable onSilence) {
    this.settingsVersion = settingsVersion;
    this.onSilence = onSilence;
    loop = context.loop();
    machine = context.self().address().host();
    admission = new Admission(context);
    confirmations = new ReadIndexRounds(context, routes, log);
    summaries = new SummaryCopies(context, confirmations, settings.memoryBytes() / 4);
    narrowReads = new Timing(context.metrics(), "narrow_read");
    wideReads = new Timing(context.metrics(), "wide_read");
    fleetReads = new Timing(context.metrics(), "fleet_read");
    formattedRegions = context.cluster().regions();
    this.routes = routes;
    this.settings = settings;
    retries =
        context
            .metrics()
            .counter(
                "skerry_gateway_read_retries_total", "Regions that a read had to ask for again");
    channel =
        context
            .network()
            .open(
                ReadMessage.PROTOCOL,
                new Network.Receiver<>() {
                  @Override
                  public void onMessage(Address from, ReadMessage message) {
                    NodeScan scan = scans.get(message.scan());
                    if (message instanceof ReadMessage.Summaries told) {
                      told.updates().forEach(summaries::apply);
                    } else if (scan != null) {
                      scan.onMessage(message);
                    }
                  }

                  @Override
                  public void onDisconnect(Address peer) {
                    forEachScan(scan -> scan.onDisconnect(peer));
                  }
                });
  }

  /** Has dashboards' long reads refused while this holds and CPU is short. */
  public void giveWayTo(BooleanSupplier refusesLiveWrites) {
    admission.giveWayTo(refusesLiveWrites);
  }

  /**
   * Starts a read in its turn. It fails by itself only if it is refused for overload, or a region
   * stays unreadable; the caller cancels it at its own deadline. The listener may be called before
   * this returns.
   *
   * @param budget pays for the chunks that the read holds or hands over; the caller closes it
   */
  public Read start(ReadRequest request, QueryBudget budget, ReadListener listener) {
    var read = new Read(this, request, budget, listener);
    read.start();
    return read;
  }

  void send(Address to, ReadMessage message) {
    channel.send(to, message);
  }

  void register(long id, NodeScan scan) {
    scans.put(id, scan);
    keepTicking();
  }

  void forget(long id) {
    scans.remove(id);
  }

  private void forEachScan(Consumer<NodeScan> action) {
    for (Long id : List.copyOf(scans.keySet())) {
      NodeScan scan = scans.get(id);
      if (scan != null) {
        action.accept(scan);
      }
    }
  }

  private void keepTicking() {
    if (!ticking && !scans.isEmpty()) {
      ticking = true;
      loop.after(
          TICK,
          () -> {
            ticking = false;
            forEachScan(NodeScan::onTick);
            keepTicking();
          });
    }
  }
}
