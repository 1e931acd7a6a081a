package io.skerry.base.env;

import java.io.IOException;
import java.time.Duration;

/**
 * One process's account of its uploads of points and labels. A store across a network may apply an
 * upload that it has not answered, such as one that timed out and was repeated, and no call cancels
 * that. So a purge must know when the last such upload was. Thread-safe, and nothing blocks.
 */
public final class LatePuts {
  /** For a store that applies no put after the call, or its process, has ended. */
  public static final LatePuts NONE = new LatePuts(Duration.ZERO);

  /** One put, with all its attempts. */
  public interface Put<T> {
    /** It calls {@code onUnanswered} for each attempt that the store may yet apply. */
    T run(Runnable onUnanswered) throws IOException;
  }

  private final Duration window;
  private long unanswered;
  private int running;
  private boolean ended;

  public LatePuts(Duration window) {
    this.window = window;
  }

  /** How long after an attempt has ended the store may still apply it. */
  public Duration window() {
    return window;
  }

  /** Makes a put, which blocks. */
  public <T> T track(String key, Put<T> put) throws IOException {
    if (!key.startsWith("regions/") && !key.startsWith("manifests/")) {
      return put.run(() -> {});
    }
    begin();
    try {
      return put.run(this::onUnanswered);
    } finally {
      finish();
    }
  }

  /** How many attempts have had no answer so far. */
  public synchronized long unanswered() {
    return unanswered;
  }

  /** Has every further upload fail, and says whether none is under way. */
  public synchronized boolean end() {
    ended = true;
    return running == 0;
  }

  private synchronized void begin() throws IOException {
    if (ended) {
      throw new IOException("this node is stopping");
    }
    running++;
  }

  private synchronized void onUnanswered() {
    unanswered++;
  }

  private synchronized void finish() {
    running--;
  }
}
