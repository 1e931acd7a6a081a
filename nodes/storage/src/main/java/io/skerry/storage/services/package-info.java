/**
 * What all of a node's regions share: settings, the memory budget, metrics, and what is known of
 * the cluster.
 */
@NullMarked
package io.skerry.storage.services;

import org.jspecify.annotations.NullMarked;
