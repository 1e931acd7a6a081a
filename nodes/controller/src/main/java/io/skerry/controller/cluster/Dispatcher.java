package io.skerry.controller.cluster;

import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.Fact;
import io.skerry.control.wire.Feed;
import io.skerry.control.wire.RegionOrder;
import io.skerry.control.wire.RegionOrder.Lead;
import io.skerry.control.wire.RegionReport;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.state.Change;
import io.skerry.controller.state.Change.Placement;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives orders and routes from committed placements and reports, and sends what has changed. */
public final class Dispatcher {
  private final ControllerContext around;
  private final Roster roster;
  private final Feed routes;
  private final Set<Member> unsent = new LinkedHashSet<>();
  private long routesSent;

  public Dispatcher(ControllerContext around, Roster roster, Feed routes) {
    this.around = around;
    this.roster = roster;
    this.routes = routes;
  }

  public void refresh(Region region) {
    Placement placement = region.committed;
    if (placement.leader().isEmpty()) {
      return;
    }
    Member leader = roster.get(placement.leader());
    Change.Move move = placement.move().orElse(null);
    if (move == null) {
      order(leader, leadOrder(region, leader));
    } else {
      if (currentLead(leader, region) == null) {
        order(leader, new Lead(region.id, move.epoch() - 1, Optional.empty(), region.held));
      }
      Optional<Address> from = region.held ? Optional.empty() : Optional.of(leader.address());
      order(
          roster.get(move.target()),
          new Lead(
              region.id,
              move.epoch(),
              from,
              region.held,
              region.rateAtMove,
              region.memoryAtMove,
              region.readsAtMove));
    }
    keepCaretaker(region);
    List<Integer> caughtUp = new ArrayList<>();
    for (String id : placement.followers()) {
      Member follower = roster.get(id);
      if (!id.equals(placement.destination()) && !follower.equals(region.caretaker)) {
        order(follower, new RegionOrder.Follow(region.id));
        if (follower.up() && follower.reports(region.id, RegionReport.Phase.FOLLOWING)) {
          caughtUp.add(peer(follower));
        }
      }
    }
    if (region.holder != null) {
      routes.put(new Fact.Route(region.id, region.epoch, peer(region.holder), caughtUp));
    } else if (!caughtUp.isEmpty() && !hasBeenLed(region)) {
      routes.put(new Fact.Route(region.id, Fact.Route.UNLED, peer(leader), caughtUp));
    }
  }

  private boolean hasBeenLed(Region region) {
    return routes.get(region.id) instanceof Fact.Route route && route.epoch() != Fact.Route.UNLED;
  }

  void order(Member member, RegionOrder order) {
    Member.Incarnation process = member.process;
    if (process != null && process.reported() && process.orders.put(order)) {
      unsent.add(member);
    }
  }

  /** Has the node's feed sent with the next {@link #flush}. */
  public void sendSoon(Member member) {
    unsent.add(member);
  }

  /** Call only when no region is dirty: a node drops whatever its first delta leaves out. */
  public void flush() {
    if (routesSent != routes.version()) {
      routesSent = routes.version();
      roster.withRole(Role.GATEWAY).stream().filter(Member::up).forEach(unsent::add);
    }
    for (Member member : unsent) {
      Member.Incarnation process = member.process;
      if (process != null && (process.reported() || member.role() == Role.GATEWAY)) {
        process
            .cursor
            .next()
            .ifPresent(
                delta ->
                    around
                        .link()
                        .send(member.address(), new ControlMessage.Update(process.session, delta)));
      }
    }
    unsent.clear();
  }

  /**
   * A leader that is being replaced is not told to let go until its successor has claimed. If it
   * was only paused, it goes on taking writes for as long as the successor cannot open the region.
   */
  private void keepCaretaker(Region region) {
    Member before = region.caretaker;
    Member holder = region.holder;
    boolean stays = holder != null && holder.report(region.id) != null && !leads(holder, region);
    region.caretaker = stays ? holder : null;
    if (before != null && !before.equals(region.caretaker) && !leads(before, region)) {
      order(before, new RegionOrder.Drop(region.id));
    }
    if (stays && holder != null) {
      RegionReport report = Objects.requireNonNull(holder.report(region.id));
      boolean held = region.held || report.held();
      order(holder, new Lead(region.id, region.epoch, Optional.empty(), held));
    }
  }

  private static boolean leads(Member node, Region region) {
    Placement placement = region.committed;
    return node.id().equals(placement.leader()) || node.id().equals(placement.destination());
  }

  /** The order stands until it is known to have failed, and only then is a higher epoch named. */
  private static Lead leadOrder(Region region, Member leader) {
    Lead current = currentLead(leader, region);
    if (leader.equals(region.holder) && leader.report(region.id) != null) {
      return current != null && current.held() == region.held
          ? current
          : new Lead(region.id, region.epoch, Optional.empty(), region.held);
    }
    boolean failed = current == null || hasFailed(current, region, leader);
    return new Lead(
        region.id,
        current == null || failed ? region.epoch + 1 : current.epoch(),
        Optional.empty(),
        region.held);
  }

  private static boolean hasFailed(Lead order, Region region, Member leader) {
    if (region.epoch != order.epoch()) {
      return region.epoch > order.epoch();
    }
    RegionReport report = leader.report(region.id);
    return region.holder != null
        || (report != null
            && report.phase() == RegionReport.Phase.DEPOSED
            && report.epoch() == order.epoch());
  }

  private static @Nullable Lead currentLead(Member member, Region region) {
    return member.process != null && member.process.orders.get(region.id) instanceof Lead lead
        ? lead
        : null;
  }

  private int peer(Member member) {
    routes.put(new Fact.Peer(member.record.number(), member.address()));
    return member.record.number();
  }
}
