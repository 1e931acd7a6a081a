/** One checker for each thing that Skerry promises. */
@NullMarked
package io.skerry.sim.promises;

import org.jspecify.annotations.NullMarked;
