package io.skerry.control.wire;

/**
 * One process's attachment to one active controller. Later sessions compare higher.
 *
 * @param epoch the controller's epoch on the control region
 */
public record Session(long epoch, long number) {
  public static final Session NONE = new Session(0, 0);

  public boolean isAfter(Session other) {
    return epoch != other.epoch ? epoch > other.epoch : number > other.number;
  }
}
