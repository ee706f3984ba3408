/** Search attributes: their types, values and index terms. */
@NullMarked
package dev.anabranch.server.namespace.attribute;

import org.jspecify.annotations.NullMarked;
