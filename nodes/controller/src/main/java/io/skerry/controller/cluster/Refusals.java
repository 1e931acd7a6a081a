package io.skerry.controller.cluster;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.Failed;

/** Answers to requests that the cluster's state does not allow. */
public final class Refusals {
  private Refusals() {}

  public static AdminReply conflict(String cause) {
    return new Failed(Failed.Kind.CONFLICT, cause);
  }

  public static AdminReply unknownRegion(RegionLayout layout, int region) {
    int child = layout.firstChild(region);
    String hint =
        child != RegionLayout.UNSPLIT
            ? "it was split into " + child + " and " + (child + 1)
            : layout.splits().parents().isEmpty()
                ? "regions run from 0 to " + (layout.cluster().regions() - 1)
                : "/admin/regions lists them";
    return unknown("there is no region " + region + "; " + hint);
  }

  public static AdminReply unknown(String cause) {
    return new Failed(Failed.Kind.UNKNOWN, cause);
  }
}
