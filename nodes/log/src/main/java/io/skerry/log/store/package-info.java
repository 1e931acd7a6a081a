/** A log node's disk: the journal, the per-region index, side files and trimming. */
@NullMarked
package io.skerry.log.store;

import org.jspecify.annotations.NullMarked;
