/** What an operator can ask of the controller, and its answers. */
@NullMarked
package io.skerry.control.admin;

import org.jspecify.annotations.NullMarked;
