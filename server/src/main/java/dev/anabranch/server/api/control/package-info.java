/**
 * Serves the calls with which an operator intervenes in a run: reset, and the activity controls.
 */
@NullMarked
package dev.anabranch.server.api.control;

import org.jspecify.annotations.NullMarked;
