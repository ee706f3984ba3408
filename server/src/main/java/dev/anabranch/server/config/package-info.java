/** The configuration file of a node: its model, defaults, parser and validation. */
@NullMarked
package dev.anabranch.server.config;

import org.jspecify.annotations.NullMarked;
