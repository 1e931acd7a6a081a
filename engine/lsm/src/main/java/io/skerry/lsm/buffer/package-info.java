/** The inside of a write buffer: rows in arrival order, chained by series. */
@NullMarked
package io.skerry.lsm.buffer;

import org.jspecify.annotations.NullMarked;
