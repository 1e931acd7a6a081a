package io.skerry.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class NumberCacheTest {
  private static final int TEXTS = 50_000;
  private static final ThreadLocal<Searches> ONE_SEARCH = ThreadLocal.withInitial(Searches::new);

  private final long[] lows = new SplittableRandom(1).longs(4 * TEXTS).toArray();
  private int stamp = 1;
  private final NumberCache cache =
      new NumberCache((_, entry) -> NumberCache.stamp(entry) == stamp);

  @Test
  void itFindsEveryTextWhileItHasRoomAndOnlyUnderItsHome() {
    putAll(0, TEXTS);

    assertThat(found(0, TEXTS)).isEqualTo(TEXTS);
    assertThat(found(TEXTS, 2 * TEXTS)).isZero();
    assertThat(search(lows[5], ~lows[5]).entry(0, 6)).isEqualTo(NumberCache.UNKNOWN);
    assertThat(search(lows[5], lows[5]).entry(0, 5)).isEqualTo(NumberCache.UNKNOWN);
    assertThat(cache.heapBytes()).isBetween(24L * TEXTS, 56L * TEXTS);
  }

  @Test
  void entriesThatAreOfNoUseMakeRoom() {
    for (; stamp <= 4; stamp++) {
      putAll((stamp - 1) * TEXTS, stamp * TEXTS);
      assertThat(found((stamp - 1) * TEXTS, stamp * TEXTS)).isEqualTo(TEXTS);
    }
    assertThat(cache.heapBytes()).isLessThan(60L * TEXTS);
  }

  @Test
  void aFleetThatIsTooLargeIsStillFoundInPartAndAnotherTakesItsPlace() {
    int limit = 24 * TEXTS;
    cache.fitInto(limit);
    for (int round = 0; round < 5; round++) {
      putAll(0, TEXTS);
    }
    assertThat(found(0, TEXTS)).isGreaterThan(TEXTS * 6 / 10);

    for (int round = 0; round < 40; round++) {
      putAll(TEXTS, TEXTS + TEXTS / 10);
    }
    assertThat(found(TEXTS, TEXTS + TEXTS / 10)).isGreaterThan(TEXTS / 10 * 8 / 10);
    assertThat(cache.heapBytes()).isLessThanOrEqualTo(limit);
  }

  @Test
  void itShrinksToAnyLimit() {
    putAll(0, TEXTS);
    for (long limit = cache.heapBytes(); limit > 0; ) {
      limit /= 3;
      cache.fitInto(limit);
      putAll(0, TEXTS);
      assertThat(cache.heapBytes()).isLessThanOrEqualTo(limit);
    }
    assertThat(found(0, TEXTS)).isZero();
  }

  @Test
  void aReaderNeverGetsAnotherTextsEntry() {
    cache.fitInto(20_000);
    var done = new AtomicBoolean();
    var reader =
        CompletableFuture.runAsync(
            () -> {
              while (!done.get()) {
                found(0, 2000);
              }
            });
    for (int round = 0; round < 500; round++) {
      putAll(0, 2000);
    }
    done.set(true);
    reader.join();
  }

  /** A key's home changes when its rows begin to spread, and its slot is then written in place. */
  @Test
  void aReaderNeverGetsOneHomeWithAnothersNumber() {
    long low = lows[0];
    var reader =
        CompletableFuture.runAsync(
            () -> {
              var key = new KeyDigest();
              for (int finds = 0; finds < 2_000_000; ) {
                Searches found = search(low, ~low);
                if (found.entry(0) != NumberCache.UNKNOWN) {
                  found.putKey(0, key);
                  finds++;
                  if (NumberCache.number(key.entry) != key.partition) {
                    throw new AssertionError("a search by the hash found a slot half written");
                  }
                }
                long entry = found.entry(0, 1);
                if (entry != NumberCache.UNKNOWN && NumberCache.number(entry) != 1) {
                  throw new AssertionError("a search in one home found a slot half written");
                }
              }
            });
    for (int home = 0; !reader.isDone(); home ^= 1) {
      cache.put(low, ~low, home, NumberCache.entry(stamp, home, 1));
    }
    reader.join();
  }

  private void putAll(int from, int to) {
    for (int text = from; text < to; text++) {
      cache.put(lows[text], ~lows[text], text, NumberCache.entry(stamp, text, text % 1000));
    }
  }

  /** Checks each entry that it finds. */
  private long found(int from, int to) {
    long count = 0;
    var searches = new Searches();
    for (int first = from; first < to; first += Searches.COUNT_MAX) {
      searches.clear();
      for (int text = first; text < Math.min(to, first + Searches.COUNT_MAX); text++) {
        searches.add(lows[text], ~lows[text]);
      }
      cache.warm(searches);
      cache.find(searches);
      for (int search = 0; search < searches.count(); search++) {
        count += isFound(first + search, searches.entry(search, first + search)) ? 1 : 0;
      }
    }
    return count;
  }

  private Searches search(long low, long high) {
    Searches searches = ONE_SEARCH.get();
    searches.clear();
    searches.add(low, high);
    cache.warm(searches);
    cache.find(searches);
    return searches;
  }

  private static boolean isFound(int text, long entry) {
    if (entry != NumberCache.UNKNOWN) {
      assertThat(NumberCache.number(entry)).isEqualTo(text);
      assertThat(NumberCache.keyLength(entry)).isEqualTo(text % 1000);
    }
    return entry != NumberCache.UNKNOWN;
  }
}
