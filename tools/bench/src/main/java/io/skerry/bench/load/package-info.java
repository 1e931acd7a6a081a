/** Writes, region moves and queries, sent on a schedule and timed. */
@NullMarked
package io.skerry.bench.load;

import org.jspecify.annotations.NullMarked;
