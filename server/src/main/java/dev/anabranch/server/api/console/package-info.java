/**
 * The web console that every node serves. Its pages are JavaScript modules in this package's
 * resources. They call the node's API through {@link
 * dev.anabranch.server.api.console.ConsoleGateway}, so the console can do only what the user's
 * credential allows.
 */
@NullMarked
package dev.anabranch.server.api.console;

import org.jspecify.annotations.NullMarked;
