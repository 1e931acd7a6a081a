package io.skerry.control.admin;

/**
 * Something that is wrong with the cluster, in whole sentences for an operator.
 *
 * @param blocking whether writes or reads fail or wait because of it
 */
public record Problem(boolean blocking, String what, String why, String remedy) {
  public static final Problem NO_CONTROLLER =
      new Problem(
          true,
          "No controller is active, so the cluster's state is unknown, and nothing moves or fails"
              + " over.",
          "Either no controller runs, or this gateway cannot reach it, or log topic 0 has lost its"
              + " quorum, without which none can take over. In the last case writes to the topic's"
              + " regions fail too.",
          "Start a controller. If one runs, start the log nodes that are down. For one whose disk"
              + " is gone for good, run: skerry lost-disk NODE");

  public String text() {
    return what + " " + why + " " + remedy;
  }
}
