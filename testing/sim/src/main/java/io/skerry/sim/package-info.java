/** Runs a whole cluster of production nodes, with clients and faults, from one seed. */
@NullMarked
package io.skerry.sim;

import org.jspecify.annotations.NullMarked;
