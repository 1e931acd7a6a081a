/**
 * One region's data: write buffers, immutable files, compaction and reads over both. A library with
 * no threads or clocks of its own, which a storage node drives.
 */
@NullMarked
package io.skerry.lsm;

import org.jspecify.annotations.NullMarked;
