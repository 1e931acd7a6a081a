/**
 * The gateway's write path. At each tick {@code Admission} lets whole writes in, {@code Cutter}
 * sorts their rows into one part for each region, and {@code Courier} sends the parts until they
 * are acknowledged or their time is up.
 */
@NullMarked
package io.skerry.gateway;

import org.jspecify.annotations.NullMarked;
