package io.skerry.storage.region;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.Address;
import io.skerry.logclient.Log;
import io.skerry.logclient.RegionState;
import io.skerry.storage.data.RegionSummary;
import io.skerry.storage.intake.Gateways;
import io.skerry.storage.services.Lineage;
import io.skerry.write.WriteMessage;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The regions that this node has open, and where those that it let go of went. */
public final class Regions {
  private final Address self;
  private final Lineage lineage;
  private final Log log;
  private @Nullable Region[] byId = {};
  private @Nullable RegionSummary[] summaries = {};
  private final Map<Integer, Region> open = new TreeMap<>();
  private final Map<Integer, WriteMessage.Leader> leaders = new HashMap<>();

  public Regions(Lineage lineage, Address self, Log log) {
    this.self = self;
    this.log = log;
    this.lineage = lineage;
  }

  public @Nullable Region get(int id) {
    return id >= 0 && id < byId.length ? byId[id] : null;
  }

  /** The same as the region's own, but with fewer misses of the processor's cache on the way. */
  public @Nullable RegionSummary summary(int id) {
    return id >= 0 && id < summaries.length ? summaries[id] : null;
  }

  /** By id. */
  public Collection<Region> all() {
    return open.values();
  }

  public void add(Region region) {
    if (region.id() >= byId.length) {
      byId = Arrays.copyOf(byId, 2 * region.id() + 1);
      summaries = Arrays.copyOf(summaries, byId.length);
    }
    byId[region.id()] = region;
    summaries[region.id()] = region.data().summary();
    open.put(region.id(), region);
  }

  public void remove(Region region) {
    byId[region.id()] = null;
    summaries[region.id()] = null;
    open.remove(region.id());
    rememberLeader(region.id(), region.known());
  }

  void rememberLeader(int id, RegionState state) {
    log.sight(id, state);
    WriteMessage.Leader before = leaders.get(id);
    if (state.owned() && state.epoch() > (before == null ? 0 : before.epoch())) {
      var owner = state.owner();
      leaders.put(id, new WriteMessage.Leader(id, state.epoch(), owner.node(), owner.address()));
    }
  }

  /** Names this node if it takes the region's writes, and is a {@link #redirection} otherwise. */
  WriteMessage.Notice whoLeads(int id, Gateways.Session gateway) {
    Region region = get(id);
    return region != null
            && region.role() instanceof Leader leader
            && leader.lifecycle().takesWrites()
        ? leader.announcement()
        : redirection(id, gateway);
  }

  /** What to tell a gateway whose parts this node does not take. */
  WriteMessage.Notice redirection(int id, Gateways.Session gateway) {
    Leader leader = openLeader(id);
    if (lineage.layout().isRetired(id)) {
      return new WriteMessage.Split(id, firstChild(id), lineage.layout().splits().spread());
    }
    return leader == null ? redirection(id) : leader.lifecycle().redirection(gateway);
  }

  /** {@link RegionLayout#UNSPLIT} unless this node knows that the region is sealed. */
  public int firstChild(int id) {
    Leader leader = openLeader(id);
    if (lineage.layout().isRetired(id)) {
      return lineage.layout().firstChild(id);
    }
    return leader == null ? RegionLayout.UNSPLIT : leader.lifecycle().firstChild();
  }

  @Nullable Leader openLeader(int id) {
    Region region = get(id);
    return region == null ? null : region.openLeader();
  }

  /** What to tell those who come here for a region that this node does not lead. */
  public WriteMessage.Notice redirection(int id) {
    Region region = get(id);
    if (region != null) {
      return region.redirection();
    }
    WriteMessage.Leader leader = leaders.get(id);
    return leader == null || leader.address().equals(self) ? new WriteMessage.Wait(id) : leader;
  }
}
