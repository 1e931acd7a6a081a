/** Readers of what earlier releases stored. */
@NullMarked
package io.skerry.lsm.migration;

import org.jspecify.annotations.NullMarked;
