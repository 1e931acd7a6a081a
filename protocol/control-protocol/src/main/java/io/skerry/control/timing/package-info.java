/**
 * How the controller learns which nodes are slow. Gateways report how long their writes wait, which
 * raises suspicions. A few of them then time the suspects with pings, beside healthy witnesses.
 */
@NullMarked
package io.skerry.control.timing;

import org.jspecify.annotations.NullMarked;
