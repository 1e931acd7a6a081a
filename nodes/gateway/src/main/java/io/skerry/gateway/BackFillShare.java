package io.skerry.gateway;

/** Keeps back-fill from starving: while it waits, every eight bytes of live writes earn it one. */
public final class BackFillShare {
  private static final int LIVE_BYTES_PER_BYTE = 8;

  private long earnedBytes;
  private long wantedBytes;

  /** Whether back-fill of this size goes as if it were live. If not, it begins to earn that. */
  public boolean asksFor(long bytes) {
    wantedBytes = Math.max(wantedBytes, bytes);
    return earnedBytes >= bytes;
  }

  /** Counts a write that goes, on whatever terms. */
  public void count(boolean backFill, long bytes) {
    if (backFill) {
      earnedBytes = Math.max(0, earnedBytes - bytes);
      wantedBytes = 0;
    } else if (earnedBytes < wantedBytes) {
      earnedBytes += bytes / LIVE_BYTES_PER_BYTE;
    }
  }
}
