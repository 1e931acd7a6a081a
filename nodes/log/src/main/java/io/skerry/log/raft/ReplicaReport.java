package io.skerry.log.raft;

import io.skerry.control.wire.TopicStatus;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.state.Membership;
import io.skerry.log.store.LogStore;
import java.util.List;

/** What a replica in some phase tells the controller and operators about itself. */
record ReplicaReport(Replica replica, Phase phase) {
  /** Why the replica is not ready, or nothing if it is. */
  String waiting() {
    if (!phase.waiting().isEmpty()) {
      return phase.waiting();
    }
    LogStore store = replica.host().store();
    if (phase.outOfRoom() || store.failing()) {
      return "its disk refuses writes";
    }
    if (store.stalled()) {
      return "its disk finishes no write";
    }
    List<Integer> damaged = store.damagedRegions(replica.log().topic());
    if (!damaged.isEmpty()) {
      return "repairing damaged entries of regions " + damaged;
    }
    if (!replica.backfill().complete()) {
      return "fetching missing entries";
    }
    Membership members = replica.membership();
    boolean duePromotion = members.hasVacancy() && !members.voters().contains(replica.id());
    return duePromotion ? "waiting to become a voter" : "";
  }

  TopicStatus status(Membership shown) {
    int topic = replica.log().topic();
    LogStore store = replica.host().store();
    StoredMembership stored = replica.stored();
    List<String> kept = stored == null ? List.of() : stored.membership().members();
    return new TopicStatus(
        topic,
        replica.log().term(),
        phase instanceof Leader,
        shown.voters(),
        shown.learner().stream().toList(),
        phase instanceof Leader leader
            ? shown.voters().stream().filter(leader::inSync).toList()
            : List.of(),
        store.retainedBytes(topic),
        store.pinnedBy(topic),
        waiting(),
        phase instanceof Leader && phase.waiting().isEmpty(),
        kept.stream().filter(id -> !shown.members().contains(id)).toList(),
        shown.learner().filter(this::isSilent).stream().toList());
  }

  private boolean isSilent(String member) {
    return phase instanceof Leader leader && leader.misses(member);
  }
}
