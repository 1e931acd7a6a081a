/** What a cluster is made of, and how its nodes find each other. */
@NullMarked
package io.skerry.base.cluster;

import org.jspecify.annotations.NullMarked;
