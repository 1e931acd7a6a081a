package io.skerry.storage.region;

import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.storage.files.Janitor;

/** This node's end of the messages between storage nodes. */
public final class Peers {
  private final Regions regions;
  private final Janitor janitor;
  private final Network.Channel<PeerMessage> channel;

  public Peers(Network network, Regions regions, Janitor janitor) {
    this.janitor = janitor;
    this.regions = regions;
    channel = network.open(PeerMessage.PROTOCOL, this::receive);
  }

  void send(Address to, PeerMessage message) {
    channel.send(to, message);
  }

  private void receive(Address from, PeerMessage message) {
    Region region = regions.get(message.region());
    if (region == null) {
      if (message instanceof PeerMessage.Took took) {
        regions.rememberLeader(took.region(), took.state());
      } else if (message instanceof PeerMessage.StillReading reading) {
        janitor.spare(reading.objects());
      }
      return;
    }
    switch (message) {
      case PeerMessage.Taking taking -> region.onTaking(from, taking.epoch());
      case PeerMessage.Took took -> region.onTook(took.state());
      case PeerMessage.StillThere _ -> {
        if (region.role() instanceof Leader leader && leader.open()) {
          send(from, new PeerMessage.Took(region.id(), leader.claimed()));
        }
      }
      case PeerMessage.TableLost lost -> {
        Leader leader = region.openLeader();
        if (leader != null
            && leader.data().checkpoint().version() == lost.version()
            && !leader.data().table().isLacking()
            && leader.restartedAt() <= leader.data().checkpoint().sequence()) {
          leader.restartTable();
        }
      }
      case PeerMessage.StillReading reading -> janitor.spare(reading.objects());
      case PeerMessage.PleaseFlush please -> {
        if (region.role() instanceof Leader leader) {
          leader.flushThrough(please.sequence());
        }
      }
    }
  }
}
