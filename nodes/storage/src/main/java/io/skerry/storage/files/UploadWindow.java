package io.skerry.storage.files;

/**
 * How many uploads run at once. A small file's upload is mostly latency, so more at once cost
 * nothing. On a link that is full they only make each other slower, and hold up manifests.
 *
 * <p>So the window grows by one for each upload that half filled it, as one region may, and was not
 * slowed, and halves when one is. With a store that takes 50 ms a call, a backlog of small files
 * goes up at 640 a second and not 80. On a full link it stays between four and eight.
 */
final class UploadWindow {
  static final int SLOTS_MIN = 4;
  static final int SLOTS_MAX = 32;

  /** An upload under the first is never taken to be slowed, and one over the second always is. */
  private static final long QUICK_NANOS = 1_000_000_000L;

  private static final long SLOW_NANOS = 5_000_000_000L;

  private int slots = SLOTS_MIN;

  /** What the latest upload took that began with few others. */
  private long usualNanos;

  int slots() {
    return slots;
  }

  /** {@code running} counts those that ran when it began, with itself. */
  void onUploaded(long nanos, int running) {
    if (running <= SLOTS_MIN) {
      usualNanos = nanos;
    }
    if (nanos > Math.clamp(usualNanos * 3 / 2, QUICK_NANOS, SLOW_NANOS)) {
      onFailed();
    } else if (2 * running + 1 >= slots) {
      slots = Math.min(SLOTS_MAX, slots + 1);
    }
  }

  void onFailed() {
    slots = Math.max(SLOTS_MIN, slots / 2);
  }
}
