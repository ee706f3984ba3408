package dev.anabranch.server.partition;

import com.google.protobuf.ByteString;
import io.temporal.api.history.v1.History;

/**
 * Consecutive events of one run. {@code nextPageToken} is empty on the last page. {@code history}
 * can hold its events unparsed, so serialize it before reading them.
 */
public record HistoryPage(History history, ByteString nextPageToken) {}
