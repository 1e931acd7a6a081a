package io.skerry.lsm.cache;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Lets threads that all miss the same thing take turns, so that the first loads it and the rest
 * find it cached. It saves work and guards nothing: two may now and then load at once.
 */
final class KeyedLocks {
  private final Map<Object, Object> locks = new ConcurrentHashMap<>();

  <T> T inTurn(Object key, Supplier<T> work) {
    Object lock = locks.computeIfAbsent(key, _ -> new Object());
    try {
      synchronized (lock) {
        return work.get();
      }
    } finally {
      locks.remove(key, lock);
    }
  }
}
