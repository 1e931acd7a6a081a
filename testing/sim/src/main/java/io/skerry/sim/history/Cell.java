package io.skerry.sim.history;

/** One point's place: a series and a timestamp. */
public record Cell(String metric, int device, long timestamp) {
  @Override
  public String toString() {
    return metric + "{d=" + device + "}@" + timestamp;
  }
}
