/** Lossless bit-level codes for timestamps and values. */
@NullMarked
package io.skerry.lsm.coding;

import org.jspecify.annotations.NullMarked;
