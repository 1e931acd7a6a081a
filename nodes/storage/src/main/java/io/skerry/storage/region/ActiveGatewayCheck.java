package io.skerry.storage.region;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.control.ControlLink;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.storage.intake.Gateways;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lets leaders take writes before they have their manifests. A lost zone would otherwise wait for
 * thousands of loads, and a failover in an outage for the store's return.
 *
 * <p>A leader needs its manifest for writes only to learn which gateway processes are superseded,
 * since their marks may be forgotten. The controller commits each generation before it is used. So
 * if it names a process as the newest after a claim was won, the claim's checkpoint knows of no
 * later one. An answer to a question from before the claim proves nothing.
 */
public final class ActiveGatewayCheck {
  private static final Duration REPEAT = Duration.ofMillis(100);

  private final Loop loop;
  private final ControlLink link;
  private final Gateways gateways;

  /** Each leader without a manifest, and the first question whose answer counts for it. */
  private final Map<Leader, Long> leaders = new LinkedHashMap<>();

  private Set<GatewayIdentity> newest = Set.of();
  private long asked;
  private long answered;
  private boolean askScheduled;
  private boolean watching;

  public ActiveGatewayCheck(NodeContext context, ControlLink link, Gateways gateways) {
    loop = context.loop();
    this.link = link;
    this.gateways = gateways;
    // An earlier process at this address may still get answers.
    asked = context.incarnation() / 2;
    answered = asked;
  }

  boolean isPossible() {
    return link.mayAskGateways();
  }

  /** Keeps a leader that has won its claim told of the newest gateways, until it is removed. */
  void add(Leader leader) {
    leaders.put(leader, asked + 1);
    if (!askScheduled) {
      askScheduled = true;
      loop.atTurnEnd(this::ask);
    }
    watchSoon();
  }

  void remove(Leader leader) {
    leaders.remove(leader);
  }

  private void ask() {
    askScheduled = false;
    link.askGateways(++asked, this::onAnswer);
  }

  private void onAnswer(ControlMessage.NewestGateways answer) {
    if (answer.question() > answered && answer.question() <= asked) {
      answered = answer.question();
      newest = Set.copyOf(answer.gateways());
      for (var leader : List.copyOf(leaders.entrySet())) {
        if (leader.getValue() <= answered) {
          leader.getKey().openTo(newest, loop.nowNanos());
        }
      }
    }
  }

  private void watchSoon() {
    if (!watching && !leaders.isEmpty()) {
      watching = true;
      loop.after(REPEAT, this::watch);
    }
  }

  /** Repeats a question that has had no answer, and asks anew when a gateway has started. */
  private void watch() {
    watching = false;
    if (!leaders.isEmpty()
        && (answered < asked || gateways.identities().stream().anyMatch(this::isNews))) {
      ask();
    }
    watchSoon();
  }

  private boolean isNews(GatewayIdentity heard) {
    return newest.stream()
        .noneMatch(
            known -> known.slot() == heard.slot() && known.generation() >= heard.generation());
  }
}
