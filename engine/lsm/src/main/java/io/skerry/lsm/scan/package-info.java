/** Merges buffers and files into one stream of series, in which the last write wins. */
@NullMarked
package io.skerry.lsm.scan;

import org.jspecify.annotations.NullMarked;
