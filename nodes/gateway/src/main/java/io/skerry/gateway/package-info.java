/**
 * The gateway's write path. A {@code Packer} routes, numbers and packs each request on the thread
 * that has parsed it. The rest runs on the loop. At each tick {@code Admission} lets whole writes
 * in, {@code Cutter} sorts their runs into one part for each region, and {@code Retransmitter}
 * sends the parts until they are acknowledged or their time is up.
 */
@NullMarked
package io.skerry.gateway;

import org.jspecify.annotations.NullMarked;
