package io.skerry.logclient;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Protocol;
import java.util.List;

/**
 * From a topic's leader to a gateway: these parts are committed. It saves their acknowledgements
 * the way back through each storage node. See {@link BatchRuns}.
 *
 * @param recipient the id that the gateway was named with, so that no other process believes it
 * @param parts packed by {@link ReceiptRecords}
 * @param points where the last of them was committed, in each topic
 */
public record Receipts(long recipient, Slice parts, List<CommitPoint> points) {
  public static final Protocol<Receipts> PROTOCOL = Protocol.of(7, Receipts.class);
}
