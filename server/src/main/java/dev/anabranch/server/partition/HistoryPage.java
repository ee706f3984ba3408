package dev.anabranch.server.partition;

import com.google.protobuf.ByteString;
import io.temporal.api.history.v1.History;

/** Consecutive events of one run. {@code nextPageToken} is empty on the last page. */
public record HistoryPage(History history, ByteString nextPageToken) {}
