/** The log node: hosts replicas of topics, and serves their clients. */
@NullMarked
package io.skerry.log;

import org.jspecify.annotations.NullMarked;
