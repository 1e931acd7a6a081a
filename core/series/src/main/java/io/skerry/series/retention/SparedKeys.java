package io.skerry.series.retention;

/**
 * The keys of one file that are known to be clear of its deletes, a bit for each, so that only the
 * first scan looks a key up. Threads share it without a lock: a race can only lose a bit, and that
 * key is then looked up again.
 */
public final class SparedKeys {
  private final int[] words;

  public SparedKeys(int keyCount) {
    words = new int[Math.ceilDiv(keyCount, Integer.SIZE)];
  }

  public boolean has(int key) {
    return (words[key / Integer.SIZE] & (1 << key)) != 0;
  }

  public void add(int key) {
    words[key / Integer.SIZE] |= 1 << key;
  }
}
