package io.skerry.logclient;

import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import java.util.List;

/**
 * Answers the log's summonses for a gateway, which is no client of the log. It hears of a commit
 * before the storage node does, and may outlive it.
 */
public final class GatewayWitness {
  private final CommitPoints commits = new CommitPoints();
  private final Network.Channel<LogMessage> channel;

  public GatewayWitness(Network network) {
    channel = network.open(LogMessage.PROTOCOL, this::onMessage);
  }

  /** Takes the points that came with an acknowledgement. */
  public void onAcknowledged(List<CommitPoint> points) {
    commits.addAll(points);
  }

  private void onMessage(Address from, LogMessage message) {
    if (message instanceof LogMessage.Summons(int topic)) {
      channel.send(from, new LogMessage.Testimony(topic, List.of(), commits.of(topic)));
    }
  }
}
