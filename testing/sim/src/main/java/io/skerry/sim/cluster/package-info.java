/** Production nodes on simulated hosts, and the clients and operator who use them. */
@NullMarked
package io.skerry.sim.cluster;

import org.jspecify.annotations.NullMarked;
