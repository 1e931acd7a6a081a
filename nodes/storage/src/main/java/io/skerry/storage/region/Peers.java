package io.skerry.storage.region;

import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.storage.files.Janitor;
import io.skerry.storage.files.ResultKeeper;

/** This node's end of the messages between storage nodes. */
public final class Peers {
  private final Regions regions;
  private final Janitor janitor;
  private final ResultKeeper results;
  private final Network.Channel<PeerMessage> channel;

  public Peers(Network network, Regions regions, Janitor janitor, ResultKeeper results) {
    this.results = results;
    this.janitor = janitor;
    this.regions = regions;
    channel = network.open(PeerMessage.PROTOCOL, this::receive);
  }

  void send(Address to, PeerMessage message) {
    channel.send(to, message);
  }

  /** They include the panels that were opened after it last stored any. */
  void askForResults(Address leader, int region) {
    if (results.isOn()) {
      send(leader, new PeerMessage.AskResults(region));
    }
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
      case PeerMessage.AskResults _ -> {
        if (region.openLeader() != null) {
          results.code(
              region.data(), coded -> send(from, new PeerMessage.Results(region.id(), coded)));
        }
      }
      case PeerMessage.Results handed -> results.takeOver(region.data(), handed.coded());
      case PeerMessage.PleaseFlush please -> {
        if (region.role() instanceof Leader leader) {
          leader.flushThrough(please.sequence());
        }
      }
    }
  }
}
