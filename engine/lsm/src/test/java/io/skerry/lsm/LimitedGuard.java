package io.skerry.lsm;

import io.skerry.series.ScanBuffers;
import io.skerry.series.ScanGuard;

/** Keeps the account that a storage node keeps for a query, and counts its checks. */
final class LimitedGuard implements ScanGuard {
  private static final int BYTES_PER_POINT = 40;

  private final long bytesMax;
  private final int partPoints;
  private final boolean wantsText;
  private final ScanBuffers holdings = new ScanBuffers(this, Long.MAX_VALUE);
  private long reservedBytes;
  private int admittedPoints;
  private long checks;
  private int holds;

  private LimitedGuard(long bytesMax, int partPoints, boolean wantsText) {
    this.bytesMax = bytesMax;
    this.partPoints = partPoints;
    this.wantsText = wantsText;
  }

  static LimitedGuard export(long bytesMax, int partPoints) {
    return new LimitedGuard(bytesMax, partPoints, true);
  }

  static LimitedGuard promQl(long bytesMax) {
    return new LimitedGuard(bytesMax, Integer.MAX_VALUE, false);
  }

  long checks() {
    return checks;
  }

  /** How many times a file was opened. */
  int holds() {
    return holds;
  }

  @Override
  public void check() {
    checks++;
  }

  @Override
  public void reserve(long bytes) {
    while (reservedBytes + bytes > bytesMax) {
      if (!holdings.shrink()) {
        throw new AssertionError("refused: the read needs more than " + bytesMax + " bytes");
      }
    }
    reservedBytes += bytes;
  }

  @Override
  public void release(long bytes) {
    reservedBytes -= bytes;
  }

  @Override
  public void hold(long bytes, long cachedBytes, Runnable letGo) {
    holds++;
    holdings.hold(bytes, cachedBytes, letGo);
  }

  @Override
  public void admitPoints(int count) {
    if (count > admittedPoints) {
      reserve((long) BYTES_PER_POINT * (count - admittedPoints));
      admittedPoints = count;
    }
  }

  @Override
  public int partPoints() {
    return partPoints;
  }

  @Override
  public boolean wantsText() {
    return wantsText;
  }

  @Override
  public int batchBytes() {
    return (int) (bytesMax / 64);
  }
}
