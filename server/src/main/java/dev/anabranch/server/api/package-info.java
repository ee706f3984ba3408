/** What any node serves: the listeners, security, routing, and a package per feature. */
@NullMarked
package dev.anabranch.server.api;

import org.jspecify.annotations.NullMarked;
