package io.skerry.ingest;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;

/**
 * How a gateway's latest points were spelled. Several of a sender's names can become one series,
 * and nothing that is stored tells them apart, so one's point would pass for a correction of the
 * other's.
 *
 * <p>It may forget a point, and knows none of other gateways. It reports only a point that is
 * stored or on its way. Thread-safe.
 */
public final class RecentPoints {
  /** A schema of line protocol, by its hash, and the length of its measurement. */
  record Speller(long schema, int split) {}

  private static final int SPELLING_BITS = 24;
  private static final int SPELLING_MASK = (1 << SPELLING_BITS) - 1;
  private static final int POINTS = 1 << 20;
  private static final int REQUESTS = 1 << 18;
  private static final int NAMES = 1 << 16;
  private static final int SPELLERS = 16;

  /** A point may be in any of four entries, which are about one cache line. */
  private static final int BUCKET_WORDS = 8;

  /**
   * An entry is two words. The second has a request's number above a spelling. The first is the
   * point's hash xor the second, so an entry that two threads wrote at once matches no point.
   */
  private final AtomicLongArray entries = new AtomicLongArray(2 * POINTS);

  /** By the low bits of their numbers, the requests whose points count. */
  private final AtomicLongArray standing = new AtomicLongArray(REQUESTS);

  private final Map<Long, List<Speller>> spellers = new ConcurrentHashMap<>();
  private final AtomicLong lastRequest = new AtomicLong();
  private volatile long forgottenThrough;

  /** One request's points. It is used by one thread at a time. */
  public final class Claims {
    /** Zero until it has a point. */
    private long number;

    private Claims() {}

    /** Says that the request's points so far will not be stored. */
    public void withdraw() {
      standing.compareAndSet(placeOf(number), number, 0);
      number = 0;
    }

    /** Whether this request or another has the point in another spelling. */
    boolean isSpelledOtherwise(long point, int spelling) {
      long claim = claimOf(point);
      return claim != 0 && ((claim ^ spelling) & SPELLING_MASK) != 0;
    }

    boolean isHeldByAnother(long point) {
      long claim = claimOf(point);
      return claim != 0 && claim >>> SPELLING_BITS != number;
    }

    /** The latest schemas that have had a name, by its hash. It adds this one. */
    List<Speller> spellersOf(long name, Speller speller) {
      List<Speller> known = spellers.get(name);
      if (known != null && known.contains(speller)) {
        return known;
      } else if (spellers.size() >= NAMES) {
        spellers.clear();
      }
      return spellers.merge(
          name,
          List.of(speller),
          (old, added) -> Stream.concat(added.stream(), old.stream()).limit(SPELLERS).toList());
    }

    /**
     * Takes the bucket's oldest entry. An earlier request's claim to the point is not replaced, as
     * it must still count if this one is withdrawn.
     */
    void add(long point, int spelling) {
      if (number == 0) {
        number = lastRequest.incrementAndGet();
        standing.set(placeOf(number), number);
      }
      int bucket = bucketOf(point);
      int chosen = bucket;
      long oldest = Long.MAX_VALUE;
      for (int at = bucket; at < bucket + BUCKET_WORDS; at += 2) {
        long claim = entries.getOpaque(at + 1);
        if ((entries.getOpaque(at) ^ claim) == point && claim >>> SPELLING_BITS == number) {
          chosen = at;
          break;
        } else if (claim < oldest) {
          chosen = at;
          oldest = claim;
        }
      }
      long claim = number << SPELLING_BITS | (spelling & SPELLING_MASK);
      entries.setOpaque(chosen, point ^ claim);
      entries.setOpaque(chosen + 1, claim);
    }
  }

  public Claims newRequest() {
    return new Claims();
  }

  /** Forgets all points so far, as some may have been deleted. */
  public void forget() {
    forgottenThrough = lastRequest.get();
  }

  /** An entry's second word, or zero if the point has none that counts. */
  private long claimOf(long point) {
    int bucket = bucketOf(point);
    for (int at = bucket; at < bucket + BUCKET_WORDS; at += 2) {
      long claim = entries.getOpaque(at + 1);
      if ((entries.getOpaque(at) ^ claim) == point && stands(claim >>> SPELLING_BITS)) {
        return claim;
      }
    }
    return 0;
  }

  private boolean stands(long request) {
    return request > forgottenThrough && standing.get(placeOf(request)) == request;
  }

  private static int placeOf(long request) {
    return (int) request & (REQUESTS - 1);
  }

  private static int bucketOf(long point) {
    return (int) point & (2 * POINTS - BUCKET_WORDS);
  }
}
