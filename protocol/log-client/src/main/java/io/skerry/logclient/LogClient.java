package io.skerry.logclient;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A process's one client of the log. It hands each topic to its own link. */
public final class LogClient implements Log {

  private static final Duration TICK = Duration.ofMillis(50);
  private static final Duration TIME_TO_COME_FORWARD = Duration.ofSeconds(10);
  private static final Duration LAZY_TICK = LogMessage.Committed.DELAY;

  /** A follower whose request or answer is lost falls behind by this and the time to a resend. */
  private static final int TAIL_WAIT_MILLIS = 750;

  /** Longer than a tail waits. Counted in ticks, so that a pause of this process blames nobody. */
  private static final int TICKS_UNTIL_SILENT = 60;

  private record Summoner(Address node, int topic) {}

  private final NodeContext context;
  private final Loop loop;
  private final Owner self;
  private final Runnable onPressure;
  private final Headrooms headrooms;
  private final LogNodes nodes;
  private final ReplayQueue replays;
  private final AppendSender sender;
  private final Map<Integer, TopicLink> links = new TreeMap<>();

  /** The last writer given out for each region, open or not: no epoch may get a second. */
  private final Map<Integer, Writer> writers = new HashMap<>();

  /** By topic, the furthest that answers have shown each region. Its writer may know more. */
  private final Map<Integer, Map<Integer, Sighting>> sightings = new HashMap<>();

  private final CommitPoints commits = new CommitPoints();

  /** Those that were answered before the process had read what its earlier runs saw. */
  private @Nullable Set<Summoner> earlySummonses;

  private Loop.@Nullable Timer lazyTick;

  private boolean ticking;
  private int unansweredTicks;

  public LogClient(NodeContext context) {
    this(context, () -> {});
  }

  /**
   * Calls {@code onPressure} whenever the log makes a topic {@link #congested}, or has less {@link
   * #headroomBytes}.
   */
  public LogClient(NodeContext context, Runnable onPressure) {
    this.context = context;
    loop = context.loop();
    self = Owner.of(context);
    this.onPressure = onPressure;
    headrooms = new Headrooms(context.loop());

    nodes = new LogNodes(context, context.network().open(LogMessage.PROTOCOL, new Inbox()));
    replays = new ReplayQueue(loop, nodes);
    sender = new AppendSender(loop, nodes, this::watchBatches);
  }

  @Override
  public Call describe(int region, Consumer<RegionState> onState) {
    return read(region, 1, 0, page -> onState.accept(page.state()));
  }

  @Override
  public Call claim(
      int region, long expectedEpoch, WriterListener listener, Consumer<ClaimResult> onResult) {
    TopicLink link = linkOf(region);
    return link.call(
        new LogMessage.Claim(link.topic(), nodes.nextRequestId(), region, expectedEpoch, self),
        LogMessage.State.class,
        reply -> {
          RegionState state = reply.state();
          sight(region, state);
          Writer earlier = writers.get(region);
          if (state.epoch() != expectedEpoch + 1
              || !state.owner().equals(self)
              || (earlier != null && earlier.epoch() >= state.epoch())) {
            onResult.accept(new ClaimResult.Lost(state));
            return;
          }
          Writer writer = new Writer(link, nodes, region, state, listener);
          writers.put(region, writer);
          onResult.accept(new ClaimResult.Won(state, writer));
        });
  }

  @Override
  public Call confirm(int[] regions, Consumer<Confirmation> onConfirmed) {
    Confirmation all =
        new Confirmation(
            new long[regions.length], new long[regions.length], new long[regions.length]);
    if (regions.length == 0) {
      return loop.after(Duration.ZERO, () -> onConfirmed.accept(all))::cancel;
    }
    Map<Integer, IntStream.Builder> placesByTopic = new TreeMap<>();
    for (int i = 0; i < regions.length; i++) {
      placesByTopic
          .computeIfAbsent(context.cluster().topicOf(regions[i]), _ -> IntStream.builder())
          .add(i);
    }

    int[] unanswered = {placesByTopic.size()};
    List<Call> calls = new ArrayList<>();
    placesByTopic.forEach(
        (topic, found) -> {
          int[] places = found.build().toArray();
          int[] asked = new int[places.length];
          Arrays.setAll(asked, i -> regions[places[i]]);
          Consumer<LogMessage.Confirmed> onReply =
              reply -> {
                for (int i = 0; i < asked.length; i++) {
                  all.epochs()[places[i]] = reply.epochs()[i];
                  all.nextSequences()[places[i]] = reply.nextSequences()[i];
                  all.routineAfter()[places[i]] = reply.routineAfter()[i];
                }
                if (--unanswered[0] == 0) {
                  onConfirmed.accept(all);
                }
              };
          calls.add(
              link(topic)
                  .call(
                      new LogMessage.Confirm(topic, nodes.nextRequestId(), asked),
                      LogMessage.Confirmed.class,
                      onReply));
        });
    return () -> calls.forEach(Call::cancel);
  }

  @Override
  public Call read(int region, long fromSequence, int maxBytes, Consumer<Page> onPage) {
    return fetch(region, fromSequence, maxBytes, 0, RegionState.INITIAL, onPage);
  }

  @Override
  public Call tail(
      int region, long fromSequence, int maxBytes, RegionState known, Consumer<Page> onPage) {
    return fetch(region, fromSequence, maxBytes, TAIL_WAIT_MILLIS, known, onPage);
  }

  private Call fetch(
      int region,
      long from,
      int maxBytes,
      int waitMillis,
      RegionState known,
      Consumer<Page> onPage) {
    TopicLink link = linkOf(region);
    return link.call(
        new LogMessage.Read(
            link.topic(),
            nodes.nextRequestId(),
            region,
            from,
            maxBytes,
            waitMillis,
            known.epoch(),
            known.checkpoint().version(),
            false),
        LogMessage.Entries.class,
        reply -> {
          sight(region, reply.state());
          onPage.accept(Page.of(reply));
        });
  }

  @Override
  public void sight(int region, RegionState state) {
    sightings
        .computeIfAbsent(context.cluster().topicOf(region), _ -> new HashMap<>())
        .merge(region, Sighting.of(region, state), Sighting::furthest);
  }

  @Override
  public Optional<CommitPoint> lastCommit(int topic) {
    return commits.latest(topic);
  }

  /**
   * Notes commits that came with an acknowledgement, to testify to them. A gateway hears of one
   * before the storage node does, and may outlive it.
   */
  public void witness(List<CommitPoint> points) {
    commits.addAll(points);
  }

  /** To be followed by {@link #recall}. */
  void awaitRecall() {
    earlySummonses = new LinkedHashSet<>();
  }

  /** Testifies to what an earlier run saw. */
  void recall(List<CommitPoint> points) {
    commits.addAll(points);
    Objects.requireNonNull(earlySummonses).forEach(it -> nodes.send(it.node, testimony(it.topic)));
    earlySummonses = null;
    points.forEach(point -> comeForward(point.topic()));
  }

  /** Calls on a topic's leader, which then asks for this process's testimony without delay. */
  private void comeForward(int topic) {
    Call call =
        link(topic)
            .call(
                new LogMessage.Confirm(topic, nodes.nextRequestId(), new int[0]),
                LogMessage.Confirmed.class,
                _ -> {});
    // A split may have ended the topic.
    loop.after(TIME_TO_COME_FORWARD, call::cancel);
  }

  private LogMessage.Testimony testimony(int topic) {
    Map<Integer, Sighting> seen = sightings.getOrDefault(topic, Map.of());
    // A region is sighted before it gets a writer.
    Stream<Writer> own = seen.keySet().stream().map(writers::get).filter(Objects::nonNull);
    return new LogMessage.Testimony(
        topic,
        Stream.concat(seen.values().stream(), own.map(Writer::seen)).toList(),
        commits.of(topic));
  }

  @Override
  public Call replay(
      int region, long fromSequence, int maxBytes, long epoch, ReplayListener listener) {
    TopicLink link = linkOf(region);
    var request =
        new LogMessage.Read(
            link.topic(), nodes.nextRequestId(), region, fromSequence, maxBytes, 0, epoch, 0, true);
    return replays.add(link, request, listener);
  }

  @Override
  public void expectMore(boolean expected) {
    sender.expectMore(expected);
  }

  @Override
  public boolean congested(int topic) {
    // A topic that is congested keeps the timer running.
    TopicLink link = ticking ? links.get(topic) : null;
    return link != null && link.congested();
  }

  @Override
  public boolean crowdsDisks(int region) {
    return headrooms.crowds(context.cluster().topicOf(region), region);
  }

  @Override
  public long headroomBytes() {
    return headrooms.least(this::congested);
  }

  @Override
  public boolean silent() {
    return unansweredTicks >= TICKS_UNTIL_SILENT;
  }

  @Override
  public boolean missesLeader() {
    return ticking
        && links.values().stream().anyMatch(link -> link.busy() && link.search().inVain());
  }

  private TopicLink linkOf(int region) {
    return link(context.cluster().topicOf(region));
  }

  private TopicLink link(int topic) {
    keepTicking();
    return links.computeIfAbsent(
        topic, _ -> new TopicLink(topic, loop, nodes, this::keepTicking, sender));
  }

  /** Batches whose answers are not yet due need only a slow timer. */
  private void watchBatches() {
    if (sender.busy()) {
      keepTicking();
    } else if (lazyTick == null && sender.waiting()) {
      lazyTick =
          loop.about(
              LAZY_TICK,
              () -> {
                lazyTick = null;
                watchBatches();
              });
    }
  }

  /** The timer runs only while something is unanswered, so an idle process stays asleep. */
  private void keepTicking() {
    if (!ticking) {
      ticking = true;
      loop.after(TICK, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    sender.spillLate();
    watchBatches();
    for (TopicLink link : links.values()) {
      if (link.busy()) {
        link.tick();
        keepTicking();
      }
    }
    if (replays.tick()) {
      keepTicking();
    }
    if (!ticking || (unansweredTicks > 0 && nodes.all().stream().anyMatch(nodes::busyWith))) {
      unansweredTicks = 0;
    } else if (!silent() && ++unansweredTicks == TICKS_UNTIL_SILENT) {
      // Callers may cancel all their calls, and only an answer ends the silence.
      describe(context.cluster().controlRegion(), _ -> {});
    }
  }

  private final class Inbox implements Network.Receiver<LogMessage> {
    @Override
    public void onMessage(Address from, LogMessage message) {
      unansweredTicks = 0;
      switch (message) {
        case LogMessage.Reply reply -> {
          if (reply instanceof LogMessage.Appended appended) {
            commits.addAll(appended.points());
          }
          // Followers answer replays too, so only a redirection says who leads.
          if (!replays.onReply(from, reply) || reply instanceof LogMessage.Redirect) {
            withLink(reply.topic(), link -> link.onReply(from, reply));
          }
        }
        case LogMessage.Leading(int topic) -> withLink(topic, link -> link.onLeading(from));
        case LogMessage.Holding(int topic) -> {
          sender.batchesTo(from).excuseDelay();
          withLink(topic, link -> link.onHolding(from));
        }
        case LogMessage.Pressure(int topic) -> {
          TopicLink link = links.get(topic);
          if (link != null && link.onPressure()) {
            onPressure.run();
          }
        }
        case LogMessage.Headroom(int topic, long bytes, List<Integer> crowding) -> {
          if (headrooms.put(topic, bytes, crowding)) {
            onPressure.run();
          }
        }
        case LogMessage.FlushWanted(int _, int[] regions) -> {
          for (int region : regions) {
            Writer writer = writers.get(region);
            if (writer != null) {
              writer.onFlushWanted();
            }
          }
        }
        case LogMessage.Committed committed -> {
          commits.addAll(committed.points());
          sender.batchesTo(from).onCommitted(committed);
        }
        case LogMessage.Spill spill -> {
          commits.addAll(spill.points());
          sender.batchesTo(from).onSpill(spill);
        }
        case LogMessage.Summons(int topic) -> {
          if (earlySummonses != null) {
            earlySummonses.add(new Summoner(from, topic));
          }
          nodes.send(from, testimony(topic));
        }
        case LogMessage.Request _,
            LogMessage.Testimony _,
            LogMessage.Appends _,
            LogMessage.Batch _,
            LogMessage.Hurry _ -> {}
      }
    }

    private void withLink(int topic, Consumer<TopicLink> action) {
      TopicLink link = links.get(topic);
      if (link != null) {
        action.accept(link);
      }
    }

    @Override
    public void onDisconnect(Address peer) {
      links.values().forEach(link -> link.onLeaderLost(peer));
      replays.onDisconnect(peer);
    }
  }
}
