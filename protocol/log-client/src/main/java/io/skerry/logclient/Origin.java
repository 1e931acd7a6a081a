package io.skerry.logclient;

import io.skerry.base.format.Since;

/**
 * What a forced recovery must know of a manifest to tell whether a log's entries can follow it. The
 * manifest holds it, and so does its {@link Checkpoint}, in case the store loses the manifest.
 *
 * @param claim {@link Owner#claimOf} its writer; 0 if a forced recovery wrote it
 * @param inherited the region's last entry when that claim was committed
 * @param deletedThrough the latest delete that it has applied. If a forced recovery wrote it, the
 *     latest that it made up for
 * @param finishedDelete the latest of its deletes that a forced recovery found to have reached the
 *     region and finished; otherwise 0
 */
@Since(3)
public record Origin(long claim, long inherited, long deletedThrough, long finishedDelete) {
  public Origin(long claim, long inherited, long deletedThrough) {
    this(claim, inherited, deletedThrough, 0);
  }

  public static Origin ofForcedRecovery(long madeUpThrough) {
    return new Origin(0, 0, madeUpThrough);
  }

  static Origin parse(String text) {
    String[] numbers = text.split("-", -1);
    return new Origin(
        Long.parseLong(numbers[0]),
        Long.parseLong(numbers[1]),
        Long.parseLong(numbers[2]),
        numbers.length > 3 ? Long.parseLong(numbers[3]) : 0);
  }

  public Origin withFinishedDelete(long id) {
    return new Origin(claim, inherited, deletedThrough, id);
  }

  public boolean forced() {
    return claim == 0;
  }

  /** What a checkpoint calls a manifest with this key and origin. */
  public String name(String key) {
    return key
        + Checkpoint.BEFORE_ORIGIN
        + claim
        + "-"
        + inherited
        + "-"
        + deletedThrough
        + (finishedDelete == 0 ? "" : "-" + finishedDelete);
  }
}
