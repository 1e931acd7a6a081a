package io.skerry.base.cluster;

import io.skerry.base.env.Loop;
import io.skerry.base.env.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Decides which processes this one talks to. The network asks before a connection carries its first
 * message, and both ends must accept. Used on the loop.
 *
 * <p><b>Copies.</b> A peer is accepted if this node's store holds its incarnation. Every process of
 * a copied cluster took its incarnation after the copy was made, so the original's store lacks it.
 *
 * <p><b>Vouchers.</b> Two processes that have each been connected to one and the same third process
 * share its store, and need not look. Nearly every pair has a controller or a log node in common,
 * so the store is read for each start and not for each pair, and is not needed during an outage.
 *
 * <p><b>Twins.</b> Once a node's newer incarnation has been met or read of, nothing more is taken
 * from an older one. The older one ends when it finds the newer in the store.
 *
 * <p><b>Unstored starts.</b> A {@link DeferredStart} is accepted on its vouchers, but is not noted
 * as its node's newest. So it replaces nobody, and the next start through the store replaces it.
 */
public final class IdentityCheck {
  private static final int VOUCHERS_PER_ROLE = 8;
  private static final Duration REFUSAL_MEMORY = Duration.ofSeconds(5);
  private static final Duration LEAST_TIME_BETWEEN_SELF_CHECKS = Duration.ofSeconds(1);

  /** Other nodes look these roles' addresses up, so a wrong one in the store must not last. */
  private static final Duration HUB_SELF_CHECK_PERIOD = Duration.ofSeconds(5);

  private static final Duration SELF_CHECK_PERIOD = Duration.ofMinutes(1);

  /**
   * What a process says of itself.
   *
   * @param vouchers its own token, and those of some processes that it has been connected to
   * @param unstored whether the store may not hold its incarnation yet
   */
  public record Credentials(Incarnation incarnation, List<Long> vouchers, boolean unstored) {}

  /** What one end of a connection makes of the other. */
  public enum Verdict {
    ACCEPTED("it is accepted"),
    SUPERSEDED("a newer process has taken its id"),
    STRANGER("this node's store has no record of it, so it runs on another copy of the store"),
    UNKNOWN("it cannot be identified while the object store fails");

    private final String cause;

    Verdict(String cause) {
      this.cause = cause;
    }

    public String cause() {
      return cause;
    }
  }

  private final Incarnation self;
  private final Loop loop;
  private final ObjectStore store;
  private final Consumer<Incarnation> onSuperseded;
  private final Map<Role, Map<String, Incarnation>> newest = new EnumMap<>(Role.class);
  private final Map<Role, SequencedSet<Incarnation>> vouchers = new EnumMap<>(Role.class);

  /** Those who wait for a reading of the store, by the peer that it is about. */
  private final Map<Incarnation, List<Consumer<Verdict>>> lookUps = new HashMap<>();

  private final Set<Incarnation> refused = new HashSet<>();
  private boolean unstored;
  private long generation;
  private long resumedGeneration;
  private boolean checkingSelf;
  private long version;

  /**
   * May be built off the loop.
   *
   * @param onSuperseded given the incarnation that has taken this one's place; it ends the process
   */
  public IdentityCheck(
      Incarnation self, Loop loop, ObjectStore store, Consumer<Incarnation> onSuperseded) {
    this.self = self;
    this.loop = loop;
    this.store = store;
    this.onSuperseded = onSuperseded;
    Duration period = isHub(self) ? HUB_SELF_CHECK_PERIOD : SELF_CHECK_PERIOD;
    loop.post(() -> loop.every(period, this::checkSelf));
  }

  /** Whether it is of a role that has few nodes, which the others connect to. */
  private static boolean isHub(Incarnation process) {
    return process.node().role() == Role.LOG || process.node().role() == Role.CONTROLLER;
  }

  public Incarnation self() {
    return self;
  }

  public Credentials credentials() {
    List<Long> tokens = new ArrayList<>(List.of(self.token()));
    vouchers().forEach(hub -> tokens.add(hub.token()));
    return new Credentials(self, tokens, unstored);
  }

  /** The newest incarnations that it knows of the controllers, or of the log nodes, by id. */
  public List<Incarnation> hubs(Role role) {
    return List.copyOf(newest.getOrDefault(role, Map.of()).values());
  }

  List<Incarnation> hubs() {
    return Stream.of(Role.CONTROLLER, Role.LOG).flatMap(role -> hubs(role).stream()).toList();
  }

  List<Incarnation> vouchers() {
    return vouchers.values().stream().flatMap(Set::stream).toList();
  }

  /** Goes on from what an earlier process knew, as one that the store has yet to record. */
  void resume(LastStart last) {
    unstored = true;
    resumedGeneration = last.generation();
    last.hubs().forEach(this::learn);
    last.vouchers().forEach(this::onConnected);
  }

  /** Whether this process began without the store, and is still without it. */
  public boolean isUnstored() {
    return unstored;
  }

  /** While it {@link #isUnstored}, that of its {@link LastStart}; else 0. */
  public long resumedGeneration() {
    return unstored ? resumedGeneration : 0;
  }

  /** Notes a gateway's generation, for its {@link LastStart}. */
  public void onGeneration(long given) {
    generation = given;
  }

  long generation() {
    return generation;
  }

  void onStored() {
    unstored = false;
  }

  /** Judges a peer, at once unless the store must be read. */
  public void judge(Credentials peer, Consumer<Verdict> onVerdict) {
    Incarnation process = peer.incarnation();
    boolean vouched = !Collections.disjoint(peer.vouchers(), credentials().vouchers());
    if (vouched && peer.unstored()) {
      onVerdict.accept(superseded(process) ? Verdict.SUPERSEDED : Verdict.ACCEPTED);
    } else if (vouched) {
      learn(process);
      onVerdict.accept(verdictOnWhatIsKnown(process));
    } else if (process.equals(newestOf(process).orElse(null)) || refused.contains(process)) {
      onVerdict.accept(verdictOnWhatIsKnown(process));
    } else {
      lookUp(process, onVerdict);
    }
  }

  /** Both ends have accepted. */
  public void onConnected(Incarnation peer) {
    if (isHub(peer)) {
      SequencedSet<Incarnation> met =
          vouchers.computeIfAbsent(peer.node().role(), _ -> new LinkedHashSet<>());
      met.addLast(peer);
      if (met.size() > VOUCHERS_PER_ROLE) {
        met.removeFirst();
      }
    }
  }

  /** A peer has refused this process. Its word is only a hint, since it may be of a copy. */
  public void onRefused(Verdict verdict) {
    if (verdict == Verdict.SUPERSEDED) {
      checkSelf();
    }
  }

  /**
   * Notes an incarnation that this node's own store holds, or has held.
   *
   * @return false if it has taken this process's place, which must then act on nothing more
   */
  public boolean learn(Incarnation process) {
    version++;
    newest
        .computeIfAbsent(process.node().role(), _ -> new TreeMap<>())
        .merge(
            process.node().id(),
            process,
            (known, learnt) -> learnt.number() > known.number() ? learnt : known);
    if (superseded(self)) {
      checkSelf();
      return false;
    }
    return true;
  }

  /** Rises whenever {@link #superseded} may have a new answer. */
  public long version() {
    return version;
  }

  /** Whether a peer's messages must be dropped, however long ago it sent them. */
  public boolean superseded(Incarnation peer) {
    return newestOf(peer).filter(known -> known.supersedes(peer)).isPresent();
  }

  private Optional<Incarnation> newestOf(Incarnation process) {
    return Optional.ofNullable(
        newest.getOrDefault(process.node().role(), Map.of()).get(process.node().id()));
  }

  private Verdict verdictOnWhatIsKnown(Incarnation peer) {
    return newestOf(peer)
        .map(
            known ->
                known.equals(peer)
                    ? Verdict.ACCEPTED
                    : known.number() > peer.number() ? Verdict.SUPERSEDED : Verdict.STRANGER)
        .orElse(Verdict.STRANGER);
  }

  private void lookUp(Incarnation peer, Consumer<Verdict> onVerdict) {
    List<Consumer<Verdict>> waiting = lookUps.computeIfAbsent(peer, _ -> new ArrayList<>());
    waiting.add(onVerdict);
    if (waiting.size() > 1) {
      return;
    }
    Consumer<Verdict> answer =
        verdict -> {
          lookUps.remove(peer);
          waiting.forEach(waiter -> waiter.accept(verdict));
        };
    loop.offload(
        Loop.Pool.IO,
        () -> NodeDirectory.newest(store, peer.node()),
        stored -> {
          stored.ifPresent(this::learn);
          Verdict verdict = verdictOnWhatIsKnown(peer);
          if (verdict != Verdict.ACCEPTED && refused.add(peer)) {
            // It will dial again and again.
            loop.after(REFUSAL_MEMORY, () -> refused.remove(peer));
          }
          answer.accept(verdict);
        },
        _ -> answer.accept(Verdict.UNKNOWN));
  }

  /** A store that fails, or lacks the record, proves nothing, and the process goes on. */
  private void checkSelf() {
    if (checkingSelf) {
      return;
    }
    checkingSelf = true;
    Runnable rest = () -> loop.after(LEAST_TIME_BETWEEN_SELF_CHECKS, () -> checkingSelf = false);
    loop.offload(
        Loop.Pool.IO,
        () -> NodeDirectory.newest(store, self.node()),
        stored -> stored.filter(next -> next.supersedes(self)).ifPresentOrElse(onSuperseded, rest),
        _ -> rest.run());
  }
}
