/**
 * What the active controller knows of nodes, regions and topics, and the orders that follow from
 * it.
 */
@NullMarked
package io.skerry.controller.cluster;

import org.jspecify.annotations.NullMarked;
