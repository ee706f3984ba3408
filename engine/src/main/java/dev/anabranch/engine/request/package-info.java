/** The request table, by which a branch recognizes the retry of a request. */
@NullMarked
package dev.anabranch.engine.request;

import org.jspecify.annotations.NullMarked;
