package io.skerry.bench.grid;

/** A reusable cursor on one line of a batch: a device, a time, and some or all of its fields. */
public final class Line {
  private Fleet fleet;
  private int device;
  private int firstField;
  private long pass;

  public Line(Grid grid) {
    fleet = grid.fleets().getFirst();
  }

  public void pointAt(Fleet fleet, int device, int firstField, long pass) {
    this.fleet = fleet;
    this.device = device;
    this.firstField = firstField;
    this.pass = pass;
  }

  public Fleet fleet() {
    return fleet;
  }

  public int device() {
    return device;
  }

  public int firstField() {
    return firstField;
  }

  public long pass() {
    return pass;
  }
}
