package io.skerry.query.node;

import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadMessage;

/**
 * Decides which places a scan competes for. It is chosen once, from the request.
 *
 * @param narrow whether it has few regions on this node, as a site's read does
 */
record ScanClass(ReadClient client, boolean narrow) {
  /** A site is in one region, and a zone seldom in more on one node. */
  private static final int NARROW_REGIONS_MAX = 2;

  static ScanClass of(ReadMessage.Open request) {
    return new ScanClass(
        request.client().orElse(ReadClient.UNKNOWN),
        request.regions().length <= NARROW_REGIONS_MAX);
  }
}
