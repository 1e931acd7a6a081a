/**
 * How a gateway gets batches into regions exactly once, over a network that promises nothing.
 *
 * <h2>Parts</h2>
 *
 * <p>A gateway gathers requests into <i>cuts</i>, which it numbers 1, 2, 3. A <i>part</i> is a
 * cut's rows for one region. It has the cut's number, never changes, and becomes one log entry. A
 * <i>frame</i> carries a cut's parts for one storage node. The gateway holds each part until it is
 * acknowledged or abandoned (answered as in doubt), and may have many in flight.
 *
 * <p>Each part names the one before it that the gateway holds for the region, if any. A leader
 * takes a part only if it knows that one, and otherwise says {@link
 * io.skerry.write.WriteMessage.Wait}. A region applies a part only if its number is above the
 * region's mark for that gateway generation, so a resend never undoes a later write.
 *
 * <p>A part is acknowledged by a {@link io.skerry.logclient.Receipts receipt} straight from the
 * log. The storage node acknowledges it instead if its entry went outside a batch, if either is
 * short of room, or if the gateway has asked about it. It does so for all parts if the gateway gets
 * no receipts, and has lately asked about one that was committed.
 *
 * <p>Sending again always means <b>all</b> of the region's unanswered parts, oldest first. A
 * gateway does so at once when it learns of a higher epoch (even at the same address), {@link
 * io.skerry.write.WriteMessage#RETRY_AFTER_WAIT} after a wait, and when a broken connection is
 * back. Extra sendings do no harm. When a region makes no progress, the gateway makes an {@link
 * io.skerry.write.WriteMessage.Inquiry} about its oldest and newest parts, which draws a wait if
 * one was lost. Parts commit in order, so an answer for one also stands for those before it.
 *
 * <h2>Keys</h2>
 *
 * <p>A part spells out the keys and schemas whose numbers the gateway lacks, with a {@link
 * io.skerry.write.NumberRequest}. The leader's {@link io.skerry.write.NumberAnswer} has their
 * numbers in the region's table, which later parts use, and which go into the log as they are. A
 * leader says wait to a part with numbers that it has not told or confirmed itself. A part that is
 * sent again spells everything out, and so does any until the region's present leader has answered.
 *
 * <p>A node of 0.8.0 skips requests, so it gets only such parts. Its gateways give numbers of their
 * own, which a leader translates.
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
