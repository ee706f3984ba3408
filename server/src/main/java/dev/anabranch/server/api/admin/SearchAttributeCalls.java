package dev.anabranch.server.api.admin;

import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import io.temporal.api.operatorservice.v1.AddSearchAttributesRequest;
import io.temporal.api.operatorservice.v1.AddSearchAttributesResponse;
import io.temporal.api.operatorservice.v1.ListSearchAttributesRequest;
import io.temporal.api.operatorservice.v1.ListSearchAttributesResponse;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import io.temporal.api.operatorservice.v1.RemoveSearchAttributesRequest;
import io.temporal.api.operatorservice.v1.RemoveSearchAttributesResponse;
import io.temporal.api.workflowservice.v1.GetSearchAttributesResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/** Temporal's calls that register and list a namespace's search attributes. */
record SearchAttributeCalls(NamespaceOperations operations) {
  void registerCalls(ApiDispatcher api) {
    api.register(OperatorServiceGrpc.getAddSearchAttributesMethod(), this::addAttributes);
    api.register(OperatorServiceGrpc.getRemoveSearchAttributesMethod(), this::removeAttributes);
    api.register(
        OperatorServiceGrpc.getListSearchAttributesMethod(),
        (request, _) -> listAttributes(request));
    api.register(
        WorkflowServiceGrpc.getGetSearchAttributesMethod(),
        (_, _) ->
            CompletableFuture.completedFuture(
                GetSearchAttributesResponse.newBuilder()
                    .putAllKeys(SearchAttributeTypes.listSystemTypes())
                    .build()));
  }

  private CompletableFuture<AddSearchAttributesResponse> addAttributes(
      AddSearchAttributesRequest request, CallContext context) {
    requireCustomNames(request.getSearchAttributesMap().keySet());
    SettingsUpdate update =
        SettingsUpdate.newBuilder()
            .putAllAddedSearchAttributesValue(request.getSearchAttributesValueMap())
            .build();
    return operations
        .resolveNamespace(request.getNamespace())
        .thenCompose(namespace -> operations.updateSettings(namespace, update, context))
        .thenApply(_ -> AddSearchAttributesResponse.getDefaultInstance());
  }

  private CompletableFuture<RemoveSearchAttributesResponse> removeAttributes(
      RemoveSearchAttributesRequest request, CallContext context) {
    requireCustomNames(request.getSearchAttributesList());
    SettingsUpdate update =
        SettingsUpdate.newBuilder()
            .addAllRemovedSearchAttributes(request.getSearchAttributesList())
            .build();
    return operations
        .resolveNamespace(request.getNamespace())
        .thenCompose(namespace -> operations.updateSettings(namespace, update, context))
        .thenApply(_ -> RemoveSearchAttributesResponse.getDefaultInstance());
  }

  private CompletableFuture<ListSearchAttributesResponse> listAttributes(
      ListSearchAttributesRequest request) {
    return operations
        .resolveNamespace(request.getNamespace())
        .thenApply(
            namespace ->
                ListSearchAttributesResponse.newBuilder()
                    .putAllSystemAttributes(SearchAttributeTypes.listSystemTypes())
                    .putAllCustomAttributes(namespace.getSettings().getCustomSearchAttributesMap())
                    .build());
  }

  private static void requireCustomNames(Collection<String> names) {
    if (names.isEmpty()) {
      throw Errors.createInvalidArgument("SearchAttributes are not set on request.");
    }
    for (String name : names) {
      if (SearchAttributeTypes.listSystemTypes().containsKey(name)) {
        throw Errors.createInvalidArgument("Search attribute %s is reserved by the system.", name);
      }
    }
  }
}
