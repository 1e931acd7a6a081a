/** What simulated clients sent and got back. */
@NullMarked
package io.skerry.sim.history;

import org.jspecify.annotations.NullMarked;
