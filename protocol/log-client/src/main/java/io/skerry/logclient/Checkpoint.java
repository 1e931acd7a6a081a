package io.skerry.logclient;

import java.util.Optional;

/**
 * How much of a region is in files.
 *
 * @param version one more than that of the checkpoint before
 * @param sequence the last entry that the files hold
 * @param manifest the key of the object that lists the files; never used twice. From format level 3
 *     its {@link Origin} follows
 */
public record Checkpoint(long version, long sequence, String manifest) {
  public static final Checkpoint NONE = new Checkpoint(0, 0, "");

  static final char BEFORE_ORIGIN = '#';

  /** The manifest's key in the store. */
  public String key() {
    int end = manifest.indexOf(BEFORE_ORIGIN);
    return end < 0 ? manifest : manifest.substring(0, end);
  }

  public Optional<Origin> origin() {
    int end = manifest.indexOf(BEFORE_ORIGIN);
    return end < 0 ? Optional.empty() : Optional.of(Origin.parse(manifest.substring(end + 1)));
  }

  /**
   * Whether the region takes no more entries, since it is being split. Every later checkpoint is
   * sealed too, so whoever claims the region learns this with the claim.
   */
  public boolean sealed() {
    return key().endsWith(ManifestKey.SEALED_SUFFIX);
  }

  public Checkpoint next(long flushedSequence, String newManifest) {
    return new Checkpoint(version + 1, flushedSequence, newManifest);
  }
}
