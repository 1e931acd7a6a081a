/** A storage node's cache of each region's share of PromQL results, step by step. */
@NullMarked
package io.skerry.query.cache;

import org.jspecify.annotations.NullMarked;
