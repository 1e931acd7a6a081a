package io.skerry.series;

/** The heap reserved for one structure of a scan that is reused and never shrinks. */
public final class Reservation {
  private final ScanGuard guard;
  private long reservedBytes;

  public Reservation(ScanGuard guard) {
    this.guard = guard;
  }

  /** Call before the structure grows to this size. Cheap unless that is its largest yet. */
  public void growTo(long bytes) {
    if (bytes > reservedBytes) {
      long wanted = bytes + bytes / 8;
      guard.reserve(wanted - reservedBytes);
      reservedBytes = wanted;
    }
  }
}
