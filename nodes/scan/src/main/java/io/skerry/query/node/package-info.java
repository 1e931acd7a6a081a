/** A storage node's side of reads: it pins snapshots and scans them in slices. */
@NullMarked
package io.skerry.query.node;

import org.jspecify.annotations.NullMarked;
