/** A gateway's side of reads: it has every region answered for exactly once, or fails. */
@NullMarked
package io.skerry.query.fanout;

import org.jspecify.annotations.NullMarked;
