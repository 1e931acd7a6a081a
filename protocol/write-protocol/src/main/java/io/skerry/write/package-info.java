/**
 * How a gateway gets batches into regions exactly once, over a network that promises nothing.
 *
 * <h2>Parts</h2>
 *
 * <p>A <i>part</i> is one batch for one region, and becomes one log entry. A gateway numbers its
 * parts 1, 2, 3 for each region, and never changes the batch behind a number. It holds each part
 * until it is acknowledged or abandoned (answered as in doubt), and may have many in flight. The
 * oldest part that it holds for a region is sent with the {@code first} flag, worked out anew at
 * each sending.
 *
 * <p>A leader takes a part that is {@code first} or directly follows one that it knows. Any other
 * gets {@link io.skerry.write.WriteMessage.Wait}. A region applies a part only if its number is
 * above the region's mark for that gateway generation, so a resend never undoes a later write.
 *
 * <p>Sending again always means <b>all</b> of the region's held parts, oldest first. A gateway does
 * so at once when it learns of a higher epoch (even at the same address), {@link
 * io.skerry.write.WriteMessage#RETRY_AFTER_WAIT} after a wait, and on a timer of its own when a
 * region makes no progress. Extra sendings do no harm.
 *
 * <h2>Admission</h2>
 *
 * <p>Every reply carries the node's whole {@link io.skerry.write.Room}, so a lost one costs
 * nothing. Room governs admission only: what was admitted is sent regardless, and a leader logs it
 * whatever the state of its memory.
 *
 * <p>A room says nothing of regions that its node does not lead. So when a region was closed at its
 * last leader, or that leader's connection broke, or the gateway is new, it admits nothing for it
 * until a node names itself as the leader. The room in that reply covers the region.
 */
@NullMarked
package io.skerry.write;

import org.jspecify.annotations.NullMarked;
