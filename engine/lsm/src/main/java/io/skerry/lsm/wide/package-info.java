/** Scans of most of a metric's series in a region, as rules and boards of a fleet make them. */
@NullMarked
package io.skerry.lsm.wide;

import org.jspecify.annotations.NullMarked;
