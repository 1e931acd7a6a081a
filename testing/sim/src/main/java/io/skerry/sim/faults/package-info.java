/** What goes wrong in a simulated cluster, and when. */
@NullMarked
package io.skerry.sim.faults;

import org.jspecify.annotations.NullMarked;
