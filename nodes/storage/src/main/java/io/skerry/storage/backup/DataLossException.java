package io.skerry.storage.backup;

import java.io.IOException;

/** The source of a copy lacks an object that it lists, or holds it damaged. */
public final class DataLossException extends IOException {
  private static final long serialVersionUID = 1;

  DataLossException(String message) {
    super(message);
  }
}
