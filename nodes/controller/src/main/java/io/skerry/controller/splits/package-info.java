/** Decides when a region is split, and sees each split through. */
@NullMarked
package io.skerry.controller.splits;

import org.jspecify.annotations.NullMarked;
