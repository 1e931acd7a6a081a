/**
 * The regions that a node has open, and their changes of role: replay, claims, moves and splits.
 */
@NullMarked
package io.skerry.storage.region;

import org.jspecify.annotations.NullMarked;
