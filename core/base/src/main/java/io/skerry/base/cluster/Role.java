package io.skerry.base.cluster;

import java.util.Locale;

/** The four kinds of node. */
public enum Role {
  LOG,
  STORAGE,
  CONTROLLER,
  GATEWAY;

  /** The name that users see. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
