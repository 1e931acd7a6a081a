package io.skerry.control.wire;

/**
 * What regions know a gateway process by.
 *
 * @param slot dense from 0, and the same for every process with one gateway id
 * @param generation at least 1, and higher for each new process in the slot
 */
public record GatewayIdentity(int slot, long generation) {

  /**
   * The object that is stored before any process gets an identity of the block that begins here,
   * and is never deleted.
   */
  public String reservationKey() {
    return "generations/" + slot + "/" + generation;
  }
}
