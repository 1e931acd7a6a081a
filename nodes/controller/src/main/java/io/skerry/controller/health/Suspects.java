package io.skerry.controller.health;

import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses the nodes that are worth timing closely, and the witnesses to compare them with. A long
 * wait proves nothing, since it may come from a hot region or a slow topic, so it takes little.
 */
final class Suspects {
  private static final int MAX_SUSPECTS = 64;
  private static final int WITNESSES = 7;
  private static final int EXAMINATION_TICKS = 2 * Ticks.PER_SECOND;

  private static final int LOSING_TICKS = 5 * Ticks.PER_SECOND;

  /** A node stands out if its wait is over the median by this much, and by a quarter. */
  private static final long MIN_EXCESS_MICROS = 15_000;

  /** With fewer than three nodes written to there is no telling what is usual. */
  private static final long ASSUMED_MICROS = 30_000;

  /** For this long after its examination, a node needs twice the excess to be examined again. */
  private static final int EXCUSE_TICKS = 30 * Ticks.PER_SECOND;

  private record Excuse(long excessMicros, long until) {}

  private final ControllerContext around;
  private final Roster roster;
  private final Map<Member, Long> examinedUntil = new LinkedHashMap<>();
  private final Map<Address, Long> losingUntil = new HashMap<>();
  private final Map<Member, Excuse> excuses = new HashMap<>();
  private final List<Member> witnesses = new ArrayList<>();

  Suspects(ControllerContext around, Roster roster) {
    this.around = around;
    this.roster = roster;
  }

  Set<Member> all() {
    return examinedUntil.keySet();
  }

  List<Member> witnesses() {
    return witnesses;
  }

  /** Has a node examined for the next seconds, if there is room. */
  void add(Member node) {
    add(node, EXAMINATION_TICKS);
  }

  void add(Member node, int ticks) {
    if (examinedUntil.size() < MAX_SUSPECTS || examinedUntil.containsKey(node)) {
      examinedUntil.merge(node, around.ticks().now() + ticks, Math::max);
    }
  }

  /**
   * Has a node that says it loses packets pinged loosely. It may stay a witness, since every node
   * says so if the fault is the whole network's.
   */
  void addLosing(Address node) {
    if (losingUntil.size() < MAX_SUSPECTS || losingUntil.containsKey(node)) {
      losingUntil.put(node, around.ticks().now() + LOSING_TICKS);
    }
  }

  boolean losing(Member node) {
    return losingUntil.containsKey(node.address());
  }

  /** Call when an examiner cannot tell. An examination that decided nothing excuses nobody. */
  void forgetExcuses() {
    excuses.clear();
  }

  void review(WaitBoard board) {
    long now = around.ticks().now();
    examinedUntil.values().removeIf(until -> until <= now);
    losingUntil.values().removeIf(until -> until <= now);
    excuses.values().removeIf(excuse -> excuse.until <= now);
    List<Long> waits = board.nodeMicros();
    long median = WaitBoard.median(waits);
    long usual = waits.size() < 3 ? Math.min(median, ASSUMED_MICROS) : median;
    List<Member> standingOut = new ArrayList<>();
    for (Member node : roster.usable(Role.STORAGE)) {
      long excess = Math.max(0, board.micros(node) - usual);
      Excuse excuse =
          excuses.computeIfPresent(
              node, (_, old) -> new Excuse(Math.min(old.excessMicros, excess), old.until));
      long excused = excuse == null ? 0 : 2 * excuse.excessMicros;
      if (excess > Math.max(MIN_EXCESS_MICROS, usual / 4) + excused) {
        standingOut.add(node);
      }
    }
    standingOut.sort(Comparator.comparingLong(board::micros).reversed());
    for (Member node : standingOut) {
      add(node);
      if (examinedUntil.containsKey(node)) {
        excuses.put(node, new Excuse(board.micros(node) - usual, now + EXCUSE_TICKS));
      }
    }
    renewWitnesses();
  }

  /**
   * Witnesses stay for as long as they can, since their timings take seconds to gather. New ones
   * are spread over machines, and then over zones.
   */
  private void renewWitnesses() {
    witnesses.removeIf(node -> !fitToWitness(node));
    if (witnesses.size() < WITNESSES) {
      List<Member> others = new ArrayList<>();
      Stream.of(Role.STORAGE, Role.LOG)
          .flatMap(role -> roster.withRole(role).stream())
          .filter(node -> fitToWitness(node) && !witnesses.contains(node))
          .forEach(others::add);
      Collections.shuffle(others, around.loop().random());
      while (witnesses.size() < WITNESSES && !others.isEmpty()) {
        Member next =
            Collections.min(
                others,
                Comparator.comparingLong(this::witnessesBeside)
                    .thenComparingLong(this::witnessesInZone));
        others.remove(next);
        witnesses.add(next);
      }
    }
  }

  private long witnessesBeside(Member node) {
    return witnesses.stream()
        .filter(other -> other.address().host().equals(node.address().host()))
        .count();
  }

  private long witnessesInZone(Member node) {
    return witnesses.stream().filter(other -> other.zone().equals(node.zone())).count();
  }

  private boolean fitToWitness(Member node) {
    return node.up() && !node.pace.slow() && !examinedUntil.containsKey(node);
  }
}
