package dev.anabranch.server.api.visibility;

import dev.anabranch.protocol.visibility.Filter;
import dev.anabranch.protocol.visibility.SortOrder;

/**
 * A parsed list or count query.
 *
 * @param division the value of {@code TemporalNamespaceDivision} that the query selects, or empty
 */
record VisibilityQuery(
    String namespaceId, String division, Filter filter, SortOrder order, boolean groupsByStatus) {}
