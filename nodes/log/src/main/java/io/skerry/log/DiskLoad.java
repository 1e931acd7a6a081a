package io.skerry.log;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.log.members.Directory;
import io.skerry.log.raft.PeerMessage;
import io.skerry.log.state.Position;
import io.skerry.log.store.DiskContents;
import io.skerry.log.store.LogSettings;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a node's disk, and decides when an unreadable sector may be given up as damage.
 *
 * <p>A read error may pass. A node that took it for damage would tell of a shorter log than it has,
 * and beside one old disk that loses writes. So the node answers nobody, changes no file and keeps
 * reading again, until no topic needs what the sector may hold. A topic does not if it has demoted
 * this node, or if its other voters' logs are whole and one holds every entry as far as this one
 * reached.
 */
final class DiskLoad {
  private static final Logger LOG = LoggerFactory.getLogger(DiskLoad.class);
  private static final int TICKS_PER_ROUND = 10;
  private static final int ROUNDS_PER_READING = 10;

  private record Witness(int topic, String node) {}

  private final NodeContext context;
  private final LogSettings settings;
  private final Directory directory;
  private final Network.Channel<PeerMessage.Envelope> peers;
  private final Consumer<DiskContents> onLoaded;

  /** The answers to this round's nonce. */
  private final Map<Witness, PeerMessage.RecoveryResponse> answers = new HashMap<>();

  /** The last reading, if it met an unreadable sector and no job is under way. */
  private @Nullable DiskContents doubtful;

  private long nonce;
  private long ticks;
  private long rounds;

  DiskLoad(
      NodeContext context,
      LogSettings settings,
      Directory directory,
      Network.Channel<PeerMessage.Envelope> peers,
      Consumer<DiskContents> onLoaded) {
    this.context = context;
    this.settings = settings;
    this.directory = directory;
    this.peers = peers;
    this.onLoaded = onLoaded;
  }

  void begin() {
    run(
        () -> {
          DiskContents contents = DiskContents.read(context.disk(), context.cluster(), settings);
          return contents.unreadableFiles().isEmpty() ? accepted(contents) : contents;
        },
        contents -> {
          if (contents.unreadableFiles().isEmpty()) {
            onLoaded.accept(contents);
          } else {
            doubtful = contents;
            ask();
          }
        });
  }

  private DiskContents accepted(DiskContents contents) throws IOException {
    contents.accept(context.peers().self().number());
    return contents;
  }

  private void run(Callable<DiskContents> job, Consumer<DiskContents> onDone) {
    doubtful = null;
    context
        .loop()
        .offload(
            Loop.Pool.IO,
            job,
            onDone,
            failure -> {
              throw new IllegalStateException("cannot load the log: " + failure, failure);
            });
  }

  /** The first round only waits for a second reading. */
  void tick() {
    DiskContents contents = doubtful;
    if (contents == null || ++ticks % TICKS_PER_ROUND != 0) {
      return;
    }
    List<Integer> waiting =
        topicsWithItsVote().stream().filter(topic -> mayNeed(topic, contents)).toList();
    if (rounds > 0 && directory.known() && directory.knowsEveryTopic() && waiting.isEmpty()) {
      LOG.warn(
          "giving up what cannot be read of {}, which its peers have", contents.unreadableFiles());
      run(() -> accepted(contents), onLoaded);
    } else if (rounds++ % ROUNDS_PER_READING == 0) {
      LOG.warn(
          "cannot read a sector of {}, and topics {} may need what it holds. Start their other"
              + " nodes. If this lasts once they all run, mend the disk, or start this node on an"
              + " empty directory",
          contents.unreadableFiles(),
          waiting);
      begin();
    } else {
      ask();
    }
  }

  private void ask() {
    directory.refresh();
    answers.clear();
    nonce = context.loop().random().nextLong();
    for (int topic : topicsWithItsVote()) {
      for (String voter : otherVoters(topic)) {
        Address address = directory.addressOf(voter);
        if (address != null) {
          PeerMessage request = new PeerMessage.RecoveryRequest(nonce);
          peers.send(
              address,
              new PeerMessage.Envelope(self(), voter, topic, request, directory.version(topic)));
        }
      }
    }
  }

  void onMessage(PeerMessage.Envelope envelope) {
    if (doubtful != null
        && envelope.body() instanceof PeerMessage.RecoveryResponse answer
        && answer.nonce() == nonce) {
      answers.put(new Witness(envelope.topic(), envelope.from()), answer);
    }
  }

  private boolean mayNeed(int topic, DiskContents contents) {
    List<String> others = otherVoters(topic);
    List<PeerMessage.RecoveryResponse> wholeLogs =
        others.stream()
            .map(voter -> answers.get(new Witness(topic, voter)))
            .filter(Objects::nonNull)
            .filter(PeerMessage.RecoveryResponse::whole)
            .toList();
    Position best =
        wholeLogs.stream()
            .filter(PeerMessage.RecoveryResponse::holdsAll)
            .map(PeerMessage.RecoveryResponse::last)
            .max(Comparator.naturalOrder())
            .orElse(Position.START);
    return wholeLogs.size() < others.size()
        || contents.endOfUnreadable(topic).map(best::isBefore).orElse(true);
  }

  /** Nothing is promised to a topic before its birth. */
  private List<Integer> topicsWithItsVote() {
    return directory
        .layout()
        .liveTopics()
        .filter(topic -> directory.stored(topic) != null)
        .filter(topic -> directory.membership(topic).voters().contains(self()))
        .boxed()
        .toList();
  }

  private List<String> otherVoters(int topic) {
    return directory.membership(topic).votersWithout(self());
  }

  private String self() {
    return context.self().id();
  }
}
