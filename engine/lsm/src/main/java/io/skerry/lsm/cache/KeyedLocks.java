package io.skerry.lsm.cache;

import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets threads that all miss the same thing take turns, so that the first loads it and the rest
 * find it cached. It saves work and guards nothing: two may now and then load at once.
 *
 * <p>If the store fails one, it fails all that were waiting behind it. Otherwise each would wait
 * out a deadline of its own, one after another.
 */
final class KeyedLocks {
  private static final class Turns {
    @Nullable UncheckedIOException failure;
  }

  private final Map<Object, Turns> locks = new ConcurrentHashMap<>();

  <T> T inTurn(Object key, Supplier<T> work) {
    Turns turns = locks.computeIfAbsent(key, _ -> new Turns());
    synchronized (turns) {
      if (turns.failure != null) {
        throw new UncheckedIOException(turns.failure.getMessage(), turns.failure.getCause());
      }
      try {
        return work.get();
      } catch (UncheckedIOException failure) {
        turns.failure = failure;
        throw failure;
      } finally {
        locks.remove(key, turns);
      }
    }
  }
}
