package io.skerry.logclient;

/**
 * How much of a region is in files.
 *
 * @param version one more than that of the checkpoint before
 * @param sequence the last entry that the files hold
 * @param manifest the key of the object that lists the files; never used twice
 */
public record Checkpoint(long version, long sequence, String manifest) {
  public static final Checkpoint NONE = new Checkpoint(0, 0, "");

  /**
   * Whether the region takes no more entries, since it is being split. Every later checkpoint is
   * sealed too, so whoever claims the region learns this with the claim.
   */
  public boolean sealed() {
    return manifest.endsWith(ManifestKey.SEALED_SUFFIX);
  }

  public Checkpoint next(long flushedSequence, String newManifest) {
    return new Checkpoint(version + 1, flushedSequence, newManifest);
  }
}
