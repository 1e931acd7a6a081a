package io.skerry.storage;

import io.skerry.base.env.Address;
import io.skerry.logclient.RegionState;
import io.skerry.write.WriteMessage;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The regions that this node has open, and where those that it let go of went. */
final class Regions {
  private final Address self;
  private final @Nullable Region[] byId;
  private final Map<Integer, Region> open = new TreeMap<>();
  private final Map<Integer, WriteMessage.Leader> leaders = new HashMap<>();

  Regions(int count, Address self) {
    this.self = self;
    byId = new Region[count];
  }

  @Nullable Region get(int id) {
    return id >= 0 && id < byId.length ? byId[id] : null;
  }

  /** By id. */
  Collection<Region> all() {
    return open.values();
  }

  void add(Region region) {
    byId[region.id()] = region;
    open.put(region.id(), region);
  }

  void remove(Region region) {
    byId[region.id()] = null;
    open.remove(region.id());
    rememberLeader(region.id(), region.known());
  }

  void rememberLeader(int id, RegionState state) {
    WriteMessage.Leader before = leaders.get(id);
    if (state.owned() && state.epoch() > (before == null ? 0 : before.epoch())) {
      var owner = state.owner();
      leaders.put(id, new WriteMessage.Leader(id, state.epoch(), owner.node(), owner.address()));
    }
  }

  /** Names this node if it takes the region's writes, and is a {@link #redirection} otherwise. */
  WriteMessage.Notice whoLeads(int id) {
    Region region = get(id);
    Leader leader = region == null ? null : region.openLeader();
    return leader == null ? redirection(id) : leader.announcement();
  }

  /** What to tell those who come here for a region that this node does not lead. */
  WriteMessage.Notice redirection(int id) {
    Region region = get(id);
    if (region != null) {
      return region.redirection();
    }
    WriteMessage.Leader leader = leaders.get(id);
    return leader == null || leader.address().equals(self) ? new WriteMessage.Wait(id) : leader;
  }
}
