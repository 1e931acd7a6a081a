package io.skerry.lsm;

import io.skerry.series.ScanGuard;

/** Asks for series in parts, as an export does, and notes the most that the scan held at once. */
final class ExportGuard implements ScanGuard {
  private int heaviest;

  int heaviest() {
    return heaviest;
  }

  @Override
  public void check() {}

  @Override
  public void admitPoints(int count) {
    heaviest = Math.max(heaviest, count);
  }

  @Override
  public int partPoints() {
    return 15_000;
  }
}
