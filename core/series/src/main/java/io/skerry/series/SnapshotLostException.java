package io.skerry.series;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A snapshot has lost a file that its region can make again, so a later snapshot will do. */
public final class SnapshotLostException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public SnapshotLostException(String file, Exception cause) {
    super(
        "file " + file + " is lost from this node's disk: " + cause.getMessage(),
        new IOException(cause));
  }
}
