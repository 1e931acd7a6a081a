package io.skerry.gateway.replicas;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.gateway.replicas.ReplicaMessage.Pair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes elections known to the other gateways. In a <i>round</i> each of them merges this one's
 * elections and answers with its own. So of two gateways that leave out each other's replica, at
 * least one has heard of the other's choice when its round ends. Used on the loop.
 */
final class Agreement {
  private static final Logger LOG = LoggerFactory.getLogger(Agreement.class);

  private static final int PAIRS_IN_A_MESSAGE = 1024;
  private static final Duration RESEND = Duration.ofMillis(250);

  /** A round fails after 4 s, by when the controller has found a dead gateway down. */
  private static final int RESENDS_MAX = 16;

  private static final class Round {
    final ReplicaMessage.Proposal proposal;
    final Consumer<Boolean> onEnd;
    final Set<Address> answered = new HashSet<>();
    int resends;

    Round(ReplicaMessage.Proposal proposal, Consumer<Boolean> onEnd) {
      this.proposal = proposal;
      this.onEnd = onEnd;
    }
  }

  private final Loop loop;
  private final Peers peers;
  private final Pairs pairs;
  private final Network.Channel<ReplicaMessage> channel;
  private final Map<Long, Round> rounds = new LinkedHashMap<>();
  private boolean resending;
  private volatile boolean inTouch = true;

  Agreement(NodeContext context, Peers peers, Pairs pairs) {
    loop = context.loop();
    this.peers = peers;
    this.pairs = pairs;
    channel = context.network().open(ReplicaMessage.PROTOCOL, this::receive);
  }

  /** False from when a round fails until one succeeds. Any thread may ask. */
  boolean inTouch() {
    return inTouch;
  }

  /** Tells the others, without waiting for them. */
  void tell(List<Pair> changed) {
    for (List<Pair> some : inMessages(changed)) {
      var message = new ReplicaMessage.Changed(some);
      peers.all().forEach(gateway -> channel.send(gateway, message));
    }
  }

  /** Calls back once, with whether every live gateway's copy of these pairs is merged here. */
  void propose(List<Pair> proposed, Consumer<Boolean> onEnd) {
    List<Pair> first = proposed.subList(0, Math.min(proposed.size(), PAIRS_IN_A_MESSAGE));
    List<Pair> rest = proposed.subList(first.size(), proposed.size());
    Consumer<Boolean> next =
        heard -> {
          if (heard && !rest.isEmpty()) {
            propose(rest, onEnd);
          } else {
            onEnd.accept(heard);
          }
        };
    Round round = new Round(new ReplicaMessage.Proposal(loop.random().nextLong(), first), next);
    rounds.put(round.proposal.id(), round);
    send(round);
    endIfHeard(round);
    resendSoon();
  }

  private static List<List<Pair>> inMessages(List<Pair> all) {
    List<List<Pair>> messages = new ArrayList<>();
    for (int from = 0; from < all.size(); from += PAIRS_IN_A_MESSAGE) {
      messages.add(all.subList(from, Math.min(all.size(), from + PAIRS_IN_A_MESSAGE)));
    }
    return messages;
  }

  private void send(Round round) {
    for (Address gateway : peers.all()) {
      if (!round.answered.contains(gateway)) {
        channel.send(gateway, round.proposal);
      }
    }
  }

  private void receive(Address from, ReplicaMessage message) {
    switch (message) {
      case ReplicaMessage.Changed(List<Pair> changed) -> changed.forEach(pairs::merge);
      case ReplicaMessage.Proposal(long id, List<Pair> proposed) ->
          channel.send(from, new ReplicaMessage.Merged(id, merge(proposed)));
      case ReplicaMessage.Merged(long id, List<Pair> differing) -> {
        differing.forEach(pairs::merge);
        Round round = rounds.get(id);
        if (round != null) {
          round.answered.add(from);
          endIfHeard(round);
        }
      }
    }
  }

  private List<Pair> merge(List<Pair> proposed) {
    List<Pair> differing = new ArrayList<>();
    for (Pair theirs : proposed) {
      pairs.merge(theirs);
      Pair ours = pairs.find(theirs.target(), theirs.shared());
      if (ours != null && !ours.election().terms().equals(theirs.election().terms())) {
        differing.add(ours);
      }
    }
    return differing;
  }

  private void endIfHeard(Round round) {
    if (peers.liveAreAmong(round.answered)) {
      end(round, true);
    }
  }

  private void end(Round round, boolean heard) {
    if (rounds.remove(round.proposal.id()) == null) {
      return;
    }
    if (inTouch && !heard) {
      LOG.warn("a gateway does not answer, so every replica of each HA pair is stored for now");
    } else if (!inTouch && heard) {
      LOG.info("the gateways answer again, so one replica of each HA pair is stored");
    }
    inTouch = heard;
    round.onEnd.accept(heard);
  }

  private void resendSoon() {
    if (!resending && !rounds.isEmpty()) {
      resending = true;
      loop.after(RESEND, this::resend);
    }
  }

  private void resend() {
    resending = false;
    for (Round round : List.copyOf(rounds.values())) {
      if (peers.liveAreAmong(round.answered)) {
        end(round, true);
      } else if (++round.resends > RESENDS_MAX) {
        end(round, false);
      } else if (round.resends > 1) {
        peers.noteSilence();
        send(round);
      }
    }
    if (!inTouch && rounds.isEmpty()) {
      // No write begins a round now, so an empty one has to find out when the others are back.
      propose(List.of(), _ -> {});
    }
    resendSoon();
  }
}
