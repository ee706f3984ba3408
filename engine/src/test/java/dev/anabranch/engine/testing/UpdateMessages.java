package dev.anabranch.engine.testing;

import com.google.protobuf.Any;
import io.temporal.api.protocol.v1.Message;
import io.temporal.api.update.v1.Acceptance;
import io.temporal.api.update.v1.Outcome;
import io.temporal.api.update.v1.Rejection;
import io.temporal.api.update.v1.Response;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;

/** Builds the update requests of clients and the protocol messages of workers. */
public final class UpdateMessages {
  private UpdateMessages() {}

  public static UpdateWorkflowExecutionRequest createRequest(String updateId) {
    var request = UpdateWorkflowExecutionRequest.newBuilder();
    request.getRequestBuilder().getMetaBuilder().setUpdateId(updateId);
    request.getRequestBuilder().getInputBuilder().setName("reroute");
    return request.build();
  }

  public static Message acceptUpdate(String updateId) {
    return createMessage(updateId, "accept", Any.pack(Acceptance.getDefaultInstance()));
  }

  public static Message rejectUpdate(String updateId) {
    Rejection rejection =
        Rejection.newBuilder().setFailure(Commands.createFailure("Invalid")).build();
    return createMessage(updateId, "reject", Any.pack(rejection));
  }

  public static Message completeUpdate(String updateId) {
    Response response =
        Response.newBuilder()
            .setOutcome(Outcome.newBuilder().setSuccess(Commands.toPayloads("rerouted")))
            .build();
    return createMessage(updateId, "complete", Any.pack(response));
  }

  private static Message createMessage(String updateId, String suffix, Any body) {
    return Message.newBuilder()
        .setId(updateId + "/" + suffix)
        .setProtocolInstanceId(updateId)
        .setBody(body)
        .build();
  }
}
