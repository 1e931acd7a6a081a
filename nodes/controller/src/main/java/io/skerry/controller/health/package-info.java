/** Finds the nodes that are up but unfit: cut off from gateways or the store, or slow. */
@NullMarked
package io.skerry.controller.health;

import org.jspecify.annotations.NullMarked;
