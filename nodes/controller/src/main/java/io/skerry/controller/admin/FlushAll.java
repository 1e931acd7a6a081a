package io.skerry.controller.admin;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.RegionMap;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.CheckpointNote;
import io.skerry.logclient.Log;
import io.skerry.logclient.RegionState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One operator's flush. It notes where each region's log ends and waits for the checkpoints to get
 * there, so it holds whoever leads a region meanwhile, and takes no storage node's word for it.
 */
final class FlushAll {
  private static final int MAX_OUTSTANDING = 256;

  /** The flush is done whether or not this controller reaches the store. */
  private static final int TICKS_FOR_NOTE = 2 * Ticks.PER_SECOND;

  private final ControllerContext around;
  private final RegionMap regions;
  private final FlushNotes notes;
  private final Runnable onNoted = this::finish;
  private final Consumer<List<String>> onDone;

  /** The checkpoint with which each region was found flushed, if it has one. */
  private final Map<Integer, Checkpoint> checkpoints = new TreeMap<>();

  /** For each region that is not known to be flushed, the sequence to reach; -1 until asked. */
  private final Map<Integer, Long> targets = new TreeMap<>();

  private final Map<Integer, Log.Call> outstanding = new TreeMap<>();
  private final Deque<Integer> toAsk = new ArrayDeque<>();
  private Log.Call confirmation = () -> {};
  private boolean confirmed;
  private boolean requested;
  private OptionalLong notingSince = OptionalLong.empty();
  private boolean ended;

  FlushAll(
      ControllerContext around,
      RegionMap regions,
      FlushNotes notes,
      Consumer<List<String>> onDone) {
    this.around = around;
    this.regions = regions;
    this.notes = notes;
    this.onDone = onDone;
    regions.all().stream()
        .filter(region -> !hasLiveParent(region.id))
        .forEach(region -> targets.put(region.id, -1L));
    confirm();
  }

  /** A child is empty until the log shows its parent as sealed, and its topic may not serve yet. */
  private boolean hasLiveParent(int id) {
    RegionLayout layout = regions.layout();
    return id < layout.idLimit() && layout.parent(id).stream().anyMatch(layout::isLive);
  }

  private void confirm() {
    confirmation.cancel();
    // A confirmation finds each topic's true leader, so that no deposed one reports an early end.
    confirmation =
        around
            .log()
            .confirm(
                targets.keySet().stream().mapToInt(Integer::intValue).toArray(),
                _ -> {
                  confirmed = true;
                  tick();
                });
  }

  void tick() {
    if (notingSince.isPresent()) {
      if (around.ticks().since(notingSince.getAsLong()) >= TICKS_FOR_NOTE) {
        finish();
      }
      return;
    }
    // A region is retired only once it is wholly flushed, and its topic may then be gone.
    List<Integer> retired =
        around.ticks().every(Ticks.PER_SECOND)
            ? targets.keySet().stream().filter(id -> regions.get(id).retired).toList()
            : List.of();
    if (!retired.isEmpty()) {
      replace(retired);
    }
    if (confirmed && toAsk.isEmpty() && (!requested || around.ticks().every(2))) {
      targets.keySet().stream().filter(id -> !outstanding.containsKey(id)).forEach(toAsk::add);
      ask();
    }
    if (around.ticks().every(Ticks.PER_SECOND)) {
      requestFlushes();
    }
  }

  /** Some of the regions that are not flushed yet. */
  List<Integer> laggards() {
    return targets.keySet().stream().limit(10).toList();
  }

  void cancel() {
    ended = true;
    notes.forget(onNoted);
    cancelCalls();
  }

  private void cancelCalls() {
    confirmation.cancel();
    outstanding.values().forEach(Log.Call::cancel);
  }

  /**
   * Their children take their place, since they may have had acknowledged writes before this
   * controller knew of them.
   */
  private void replace(List<Integer> retired) {
    for (int id : retired) {
      targets.remove(id);
      addChildrenOf(id);
    }
    askAnew();
  }

  private void addChildrenOf(int parent) {
    int first = regions.layout().firstChild(parent);
    targets.putIfAbsent(first, -1L);
    targets.putIfAbsent(first + 1, -1L);
  }

  private void askAnew() {
    cancelCalls();
    outstanding.clear();
    toAsk.clear();
    confirmed = false;
    if (targets.isEmpty()) {
      note();
    } else {
      confirm();
    }
  }

  private void ask() {
    while (!toAsk.isEmpty() && outstanding.size() < MAX_OUTSTANDING) {
      int id = toAsk.remove();
      outstanding.put(id, around.log().describe(id, state -> onState(id, state)));
    }
  }

  private void onState(int id, RegionState state) {
    outstanding.remove(id);
    long known = targets.getOrDefault(id, -1L);
    long target = known >= 0 ? known : state.nextSequence() - 1;
    if (state.checkpoint().sequence() >= target) {
      targets.remove(id);
      if (state.checkpoint().version() > 0) {
        checkpoints.put(id, state.checkpoint());
      }
    } else {
      targets.put(id, target);
    }
    if (known < 0
        && state.checkpoint().sealed()
        && regions.layout().firstChild(id) != RegionLayout.UNSPLIT) {
      addChildrenOf(id);
      askAnew();
      return;
    }
    ask();
    if (targets.isEmpty()) {
      note();
    } else if (!requested && outstanding.isEmpty()) {
      requested = true;
      requestFlushes();
    }
  }

  /** The cluster may be stopped as soon as it has answered, before its topics have noted these. */
  private void note() {
    notingSince = OptionalLong.of(around.ticks().now());
    notes.store(new CheckpointNote(List.copyOf(checkpoints.values())), onNoted);
  }

  private void finish() {
    if (!ended) {
      ended = true;
      onDone.accept(checkpoints.values().stream().map(Checkpoint::key).toList());
    }
  }

  private void requestFlushes() {
    Map<Member, Map<Integer, Long>> byLeader = new LinkedHashMap<>();
    targets.forEach(
        (id, target) -> {
          Member holder = regions.get(id).holder;
          if (holder != null && holder.up() && target >= 0) {
            byLeader.computeIfAbsent(holder, _ -> new TreeMap<>()).put(id, target);
          }
        });
    byLeader.forEach(
        (leader, wanted) ->
            around
                .link()
                .send(
                    leader.address(),
                    new ControlMessage.Flush(
                        Objects.requireNonNull(leader.process).session,
                        wanted.keySet().stream().mapToInt(Integer::intValue).toArray(),
                        wanted.values().stream().mapToLong(Long::longValue).toArray())));
  }
}
