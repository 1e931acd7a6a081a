/** Sums points up in buckets, and writes those as files. */
@NullMarked
package io.skerry.lsm.rollup;

import org.jspecify.annotations.NullMarked;
