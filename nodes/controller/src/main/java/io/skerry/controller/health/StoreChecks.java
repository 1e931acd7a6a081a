package io.skerry.controller.health;

import io.skerry.base.cluster.Role;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.ControlMessage.StoreProbed;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.cluster.StoreHealth;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the storage nodes that cannot use the object store, or use it far more slowly than others.
 * In each round, the suspects and a few witnesses probe the store together. A node that fails is
 * sick, and is given nothing. Its regions leave only if the witnesses did well, since when the
 * store itself is at fault they are best off where they are.
 */
public final class StoreChecks {
  private static final Logger LOG = LoggerFactory.getLogger(StoreChecks.class);
  private static final int WITNESSES = 5;
  private static final int ROUND_SECONDS = 2;
  private static final long NO_ANSWER_MICROS = ROUND_SECONDS * 1_000_000L;

  /** A node is slow at this many times the witnesses' time, and well again at half of that. */
  private static final int SLOW_FACTOR = 4;

  /** A quicker probe is never slow, and never keeps a node sick, whatever the witnesses took. */
  private static final long SLOW_MICROS = 500_000;

  private static final long QUICK_MICROS = 50_000;

  /** How often a node is probed whose state is not about to change. */
  private static final int RECHECK_TICKS = 10 * Ticks.PER_SECOND;

  private final ControllerContext around;
  private final Roster roster;
  private final Predicate<Member> busy;
  private final Consumer<Member> onChange;
  private final List<Member> asked = new ArrayList<>();
  private final Map<Member, StoreProbed> answers = new HashMap<>();
  private long round;
  private long startedAt;

  /** Otherwise the round only asks whether the store fails more than this controller. */
  private boolean anySuspect;

  /** A slow probe does not count against a node that is {@code busy}. */
  public StoreChecks(
      ControllerContext around, Roster roster, Predicate<Member> busy, Consumer<Member> onChange) {
    this.around = around;
    this.roster = roster;
    this.busy = busy;
    this.onChange = onChange;
    // So that an answer to an earlier controller's round is not taken for one to this one's.
    round = around.loop().random().nextLong(Long.MAX_VALUE / 2);
  }

  public void everySecond() {
    if (asked.isEmpty()) {
      begin();
    } else if (around.ticks().since(startedAt) >= ROUND_SECONDS * Ticks.PER_SECOND) {
      finish();
    }
  }

  public void onProbed(StoreProbed answer) {
    Member node = roster.find(answer.node());
    if (node != null && answer.round() == round && asked.contains(node)) {
      answers.put(node, answer);
      if (answers.size() == asked.size()) {
        finish();
      }
    }
  }

  private void begin() {
    List<Member> others = new ArrayList<>();
    for (Member node : roster.withRole(Role.STORAGE)) {
      boolean suspect = node.storage.storeTroubled() || node.health.sick();
      if (node.up() && suspect && node.health.checkAt <= around.ticks().now()) {
        asked.add(node);
      } else if (node.usable()) {
        others.add(node);
      }
    }
    anySuspect = !asked.isEmpty();
    if (!around.storeAccess().fails()) {
      roster.setStorageReachesStore(false);
      if (!anySuspect) {
        return;
      }
    }
    Collections.shuffle(others, around.loop().random());
    others.stream().limit(WITNESSES).forEach(asked::add);
    startedAt = around.ticks().now();
    round++;
    asked.forEach(node -> around.link().send(node.address(), new ControlMessage.ProbeStore(round)));
  }

  private void finish() {
    asked.removeIf(node -> !node.up());
    // Suspects are poor witnesses, since most of them may share one fault, as in a zone.
    List<Member> calm =
        asked.stream()
            .filter(node -> !node.health.sick() && !node.storage.storeTroubled())
            .toList();
    long usualMicros = medianMicros(calm.isEmpty() ? asked : calm);
    roster.setStorageReachesStore(around.storeAccess().fails() && usualMicros < NO_ANSWER_MICROS);
    if (anySuspect) {
      asked.forEach(node -> judge(node, usualMicros));
    }
    asked.clear();
    answers.clear();
  }

  private long medianMicros(List<Member> nodes) {
    long[] times = nodes.stream().mapToLong(this::micros).sorted().toArray();
    return times.length == 0 ? NO_ANSWER_MICROS : times[(times.length - 1) / 2];
  }

  private long micros(Member node) {
    StoreProbed answer = answers.get(node);
    return answer == null || !answer.failure().isEmpty() ? NO_ANSWER_MICROS : answer.micros();
  }

  private void judge(Member node, long usualMicros) {
    StoreHealth health = node.health;
    boolean wasSick = health.sick();
    boolean wasRelieved = health.relieved();
    long now = around.ticks().now();
    String fault = faultOf(node, usualMicros);
    if (!fault.isEmpty()) {
      health.onFault(fault, usualMicros < NO_ANSWER_MICROS, now);
    } else if (!wasRelieved || isQuick(node, usualMicros)) {
      health.onPass(now);
    }
    health.checkAt = now + (health.sick() && !health.relieved() ? 0 : RECHECK_TICKS);
    if (health.sick() == wasSick && health.relieved() == wasRelieved) {
      return;
    }
    if (health.sick()) {
      String remedy = health.relieved() ? ", so its regions leave" : "";
      LOG.warn("storage node {} is sick{}: {}", node.id(), remedy, health.cause());
    } else {
      LOG.info("storage node {} is well again", node.id());
    }
    onChange.accept(node);
  }

  private boolean isQuick(Member node, long usualMicros) {
    long micros = micros(node);
    return micros < NO_ANSWER_MICROS
        && micros <= Math.max(QUICK_MICROS, usualMicros * SLOW_FACTOR / 2);
  }

  /**
   * A probe queues behind the node's flushes, so on a good link that a hot region fills it is slow
   * too. The pace of those flushes tells the two apart, unless they are slow for want of a core.
   */
  private String faultOf(Member node, long usualMicros) {
    StoreProbed answer = answers.get(node);
    if (answer != null && !answer.failure().isEmpty()) {
      return "it cannot use the object store: " + answer.failure();
    }
    long limit = SLOW_FACTOR * usualMicros;
    long pace = node.storage.uploadMicros();
    if (!node.storage.storeTroubled()
        || busy.test(node)
        || micros(node) <= Math.max(SLOW_MICROS, limit)
        || (pace > 0 && pace <= limit)) {
      return "";
    }
    return "its link to the object store is slow: a probe took %s ms, and %d ms on other nodes"
        .formatted((answer == null ? "over " : "") + micros(node) / 1_000, usualMicros / 1_000);
  }
}
