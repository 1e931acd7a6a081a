package io.skerry.gateway.replicas;

import io.skerry.gateway.replicas.ReplicaMessage.Pair;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Each target's pairs, by the labels that all their series share. Nothing in a request says which
 * labels are its sender's own, but those are among the ones that its rows share. A few rows may
 * share more by chance, so they belong to the pair whose labels are some of theirs.
 *
 * <p>What is forgotten for lack of room is elected anew, and nothing that may have been judged
 * before is then left out. That can store a sample twice, but loses none. Thread-safe.
 */
final class Pairs {
  private static final int PAIRS_OF_A_TARGET_MAX = 1024;

  /** For a pair's objects with all the terms that it may have, and its place in the table. */
  private static final int PAIR_BYTES = 256 + 40 * Election.TERMS_MAX;

  private final long maxBytes;
  private final SequencedMap<Long, List<Pair>> byTarget = new LinkedHashMap<>(16, 0.75f, true);
  private final LongSupplier horizonNanos;
  private long bytes;
  private long forgottenThroughNanos = Long.MIN_VALUE;

  /** Takes the time up to which samples may have been judged before this table was made. */
  Pairs(long maxBytes, LongSupplier horizonNanos) {
    this.horizonNanos = horizonNanos;
    this.maxBytes = maxBytes;
  }

  /** Takes note of a replica's samples, adds their pair to a list if it changed, and elects. */
  synchronized Election elect(
      long target, long[] shared, long replica, long oldest, long newest, List<Pair> changed) {
    List<Pair> pairs = byTarget.computeIfAbsent(target, _ -> new ArrayList<>(1));
    int place = placeOf(shared, pairs);
    if (place >= 0) {
      Pair pair = pairs.get(place);
      Election election = pair.election().after(replica, oldest, newest);
      if (!election.equals(pair.election())) {
        pairs.set(place, new Pair(target, pair.shared(), election));
        changed.add(pairs.get(place));
      }
      return election;
    }
    Election earlier = takeNarrower(shared, pairs);
    Election election =
        earlier == null
            ? Election.first(
                replica, oldest, newest, Math.max(horizonNanos.getAsLong(), forgottenThroughNanos))
            : earlier.after(replica, oldest, newest);
    Pair pair = new Pair(target, shared, election);
    changed.add(pair);
    add(pair, pairs);
    return election;
  }

  /** Null if the pair has been forgotten. */
  synchronized @Nullable Pair find(long target, long[] shared) {
    List<Pair> pairs = byTarget.getOrDefault(target, List.of());
    int place = placeOf(shared, pairs);
    return place < 0 ? null : pairs.get(place);
  }

  /** Takes in another gateway's copy. */
  synchronized void merge(Pair theirs) {
    List<Pair> pairs = byTarget.computeIfAbsent(theirs.target(), _ -> new ArrayList<>(1));
    int place = placeOf(theirs.shared(), pairs);
    if (place >= 0) {
      Pair ours = pairs.get(place);
      pairs.set(
          place, new Pair(ours.target(), ours.shared(), ours.election().merge(theirs.election())));
      return;
    }
    Election earlier = takeNarrower(theirs.shared(), pairs);
    Election election = earlier == null ? theirs.election() : earlier.merge(theirs.election());
    add(new Pair(theirs.target(), theirs.shared(), election), pairs);
  }

  /** Of several pairs that fit, every gateway must choose the same. */
  private static int placeOf(long[] shared, List<Pair> pairs) {
    int best = -1;
    for (int place = 0; place < pairs.size(); place++) {
      long[] labels = pairs.get(place).shared();
      if (isAmong(labels, shared)
          && (best < 0 || Arrays.compare(labels, pairs.get(best).shared()) < 0)) {
        best = place;
      }
    }
    return best;
  }

  /** Removes the pairs that now prove to be parts of one, and returns their joint election. */
  private @Nullable Election takeNarrower(long[] shared, List<Pair> pairs) {
    Election joint = null;
    for (int place = pairs.size() - 1; place >= 0; place--) {
      if (isAmong(shared, pairs.get(place).shared())) {
        Pair part = pairs.remove(place);
        bytes -= bytesOf(part);
        joint = joint == null ? part.election() : joint.merge(part.election());
      }
    }
    return joint;
  }

  private void add(Pair pair, List<Pair> pairs) {
    if (pairs.size() == PAIRS_OF_A_TARGET_MAX) {
      forget(pairs.removeFirst());
    }
    pairs.add(pair);
    for (bytes += bytesOf(pair); bytes > maxBytes; ) {
      byTarget.pollFirstEntry().getValue().forEach(this::forget);
    }
  }

  private void forget(Pair pair) {
    bytes -= bytesOf(pair);
    forgottenThroughNanos = Math.max(forgottenThroughNanos, pair.election().judgedThroughNanos());
  }

  private static long bytesOf(Pair pair) {
    return PAIR_BYTES + (long) Long.BYTES * pair.shared().length;
  }

  private static boolean isAmong(long[] some, long[] sorted) {
    for (long label : some) {
      if (Arrays.binarySearch(sorted, label) < 0) {
        return false;
      }
    }
    return true;
  }
}
