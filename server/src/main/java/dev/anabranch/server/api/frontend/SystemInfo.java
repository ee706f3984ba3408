package dev.anabranch.server.api.frontend;

import io.temporal.api.workflowservice.v1.GetSystemInfoResponse;

/** What the server tells SDKs about itself. SDKs cache it, so it is equal at all sites. */
public final class SystemInfo {
  /** The Temporal release whose features match ours best. Temporal's Web UI adapts to it. */
  public static final String SERVER_VERSION = "1.29.0";

  static final GetSystemInfoResponse RESPONSE =
      GetSystemInfoResponse.newBuilder()
          .setServerVersion(SERVER_VERSION)
          .setCapabilities(
              GetSystemInfoResponse.Capabilities.newBuilder()
                  .setSignalAndQueryHeader(true)
                  .setInternalErrorDifferentiation(true)
                  .setActivityFailureIncludeHeartbeat(true)
                  .setEncodedFailureAttributes(true)
                  .setUpsertMemo(true)
                  .setSupportsSchedules(true)
                  .setCountGroupByExecutionStatus(true)
                  .setEagerWorkflowStart(true)
                  .setSdkMetadata(true))
          .build();

  private SystemInfo() {}
}
