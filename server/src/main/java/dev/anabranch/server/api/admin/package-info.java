/** The admin service, and Temporal's calls for namespaces, clusters and search attributes. */
@NullMarked
package dev.anabranch.server.api.admin;

import org.jspecify.annotations.NullMarked;
