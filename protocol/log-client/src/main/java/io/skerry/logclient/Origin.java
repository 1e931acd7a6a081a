package io.skerry.logclient;

import io.skerry.base.format.Since;

/**
 * Who wrote a manifest, and with which deletes. The manifest holds it, and so does its {@link
 * Checkpoint}, in case the store loses the manifest.
 *
 * @param claim {@link Owner#claimOf} its writer; 0 if a forced recovery wrote it
 * @param inherited the region's last entry when that claim was committed. Only 0.6.0 reads it
 * @param deletedThrough the latest delete that it has applied. If a forced recovery wrote it, the
 *     latest that it made up for
 * @param finishedDelete always 0. It keeps its place in the stored record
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
        Long.parseLong(numbers[0]), Long.parseLong(numbers[1]), Long.parseLong(numbers[2]));
  }

  public boolean forced() {
    return claim == 0;
  }

  /** What a checkpoint calls a manifest with this key and origin. */
  public String name(String key) {
    return key + Checkpoint.BEFORE_ORIGIN + claim + "-" + inherited + "-" + deletedThrough;
  }
}
