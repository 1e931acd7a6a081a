package io.skerry.gateway.replicas;

import io.skerry.gateway.replicas.ReplicaMessage.Pair;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of one request that elections have left out. One thread at a time may use it. */
final class LeftOut {
  /**
   * A replica may die when it has sent only some series of its last scrape. So a standby's sample
   * from this little before that scrape still counts as one that may be missing. That keeps the gap
   * of those series under one interval plus the interval less this.
   */
  private static final long OVERLAP_NANOS = Duration.ofSeconds(6).toNanos();

  private final ReplicaRows rows;
  private final BitSet left;

  /** For each scrape, the time after which the elected replica may lack its samples. */
  private final long[] lackingAfter;

  /** Leaves out what the scrapes' elections do not store. */
  LeftOut(ReplicaRows rows, List<Election> elections) {
    this.rows = rows;
    left = rows.where((scrape, nanos) -> !elections.get(scrape).stores(replica(scrape), nanos));
    lackingAfter = elections.stream().mapToLong(LeftOut::lackingAfter).toArray();
  }

  boolean isEmpty() {
    return left.isEmpty();
  }

  long heapBytes() {
    return rows.heapBytes();
  }

  /** The request's other rows. */
  RoutedRows rest(Partitioner partitioner) {
    BitSet kept = rows.all();
    kept.andNot(left);
    return rows.withoutLabel(kept, partitioner);
  }

  /** The pairs that it has rows of, as they are now. */
  List<Pair> pairsIn(Pairs pairs) {
    return IntStream.of(rows.scrapesOf(left))
        .mapToObj(scrape -> pairOf(scrape, pairs))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Whether the elections, as they are now, still leave all these rows out. */
  boolean standsIn(Pairs pairs) {
    List<@Nullable Election> elections = new ArrayList<>();
    for (int scrape = 0; scrape < lackingAfter.length; scrape++) {
      Pair pair = pairOf(scrape, pairs);
      elections.add(pair == null ? null : pair.election());
    }
    return !left.intersects(
        rows.where(
            (scrape, nanos) -> {
              Election election = elections.get(scrape);
              return election == null || election.stores(replica(scrape), nanos);
            }));
  }

  /**
   * Forgets the rows that the elected replica has since passed. Takes out and returns those that it
   * may lack, if their own replica has taken over from it.
   */
  Optional<RoutedRows> takeLacking(Pairs pairs, Partitioner partitioner) {
    BitSet tookOver = new BitSet();
    for (int scrape : rows.scrapesOf(left)) {
      Pair pair = pairOf(scrape, pairs);
      if (pair == null) {
        lackingAfter[scrape] = Election.NEVER;
      } else if (pair.election().elected() == replica(scrape)) {
        tookOver.set(scrape);
      } else {
        lackingAfter[scrape] = lackingAfter(pair.election());
      }
    }
    left.and(rows.where((scrape, nanos) -> nanos > lackingAfter[scrape]));
    BitSet taken = rows.where((scrape, _) -> tookOver.get(scrape));
    taken.and(left);
    left.andNot(taken);
    return taken.isEmpty() ? Optional.empty() : Optional.of(rows.withoutLabel(taken, partitioner));
  }

  private static long lackingAfter(Election election) {
    return Math.max(election.storedNanos(), Long.MIN_VALUE + OVERLAP_NANOS) - OVERLAP_NANOS;
  }

  private long replica(int scrape) {
    return rows.scrapes().get(scrape).replica;
  }

  private @Nullable Pair pairOf(int scrape, Pairs pairs) {
    Scrape sent = rows.scrapes().get(scrape);
    return pairs.find(sent.target, sent.sharedLabels());
  }
}
