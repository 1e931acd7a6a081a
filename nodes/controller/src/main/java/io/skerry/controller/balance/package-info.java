/** Moves regions to even out load and memory. */
@NullMarked
package io.skerry.controller.balance;

import org.jspecify.annotations.NullMarked;
