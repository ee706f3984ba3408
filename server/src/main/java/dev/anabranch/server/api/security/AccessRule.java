package dev.anabranch.server.api.security;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import io.grpc.MethodDescriptor;
import io.temporal.api.command.v1.Command;
import io.temporal.api.operatorservice.v1.DeleteNamespaceRequest;
import io.temporal.api.workflowservice.v1.DescribeNamespaceRequest;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The role that a method needs, derived from its name so that a new method is never open. The role
 * is needed in each namespace that the request names, and in all namespaces if it names none.
 *
 * @param role null if any authenticated caller may use the method
 */
record AccessRule(@Nullable Role role, @Nullable FieldDescriptor namespaceField) {
  private static final Pattern READ_METHOD =
      Pattern.compile("(Get|Describe|List|Count|Scan|Query|Fetch|Read)[A-Z].*");
  private static final ImmutableSet<String> CONNECTION_METHODS =
      ImmutableSet.of("GetSystemInfo", "GetClusterInfo", "ListReadableNamespaces");

  static AccessRule createRule(MethodDescriptor<?, ?> method, Descriptor requestType) {
    String name = String.valueOf(method.getBareMethodName());
    FieldDescriptor field = requestType.findFieldByName("namespace");
    boolean isScoped =
        field != null
            && field.getJavaType() == FieldDescriptor.JavaType.STRING
            && !field.isRepeated()
            && !name.equals("RegisterNamespace")
            && !name.equals("CreateNamespace");
    return new AccessRule(
        selectRole(String.valueOf(method.getServiceName()), name), isScoped ? field : null);
  }

  void checkAccess(Principal principal, Message request) {
    if (role == null || principal.hasRole(Principal.ALL_NAMESPACES, role)) {
      return;
    }
    String namespace = namespaceField == null ? "" : (String) request.getField(namespaceField);
    principal.checkRole(namespace.isEmpty() ? Principal.ALL_NAMESPACES : namespace, role);
    for (String otherNamespace : listOtherNamespaces(request)) {
      if (!otherNamespace.isEmpty()) {
        principal.checkRole(otherNamespace, role);
      }
    }
  }

  static @Nullable Role selectRole(String service, String method) {
    if (CONNECTION_METHODS.contains(method)) {
      return null;
    }
    if (READ_METHOD.matcher(method).matches()) {
      return Role.READER;
    }
    // These change a namespace's settings, as the admin service does.
    boolean changesSettings =
        method.endsWith("Namespace") || method.equals("UpdateTaskQueueConfig");
    return service.equals(WorkflowServiceGrpc.SERVICE_NAME) && !changesSettings
        ? Role.WRITER
        : Role.ADMIN;
  }

  private static List<String> listOtherNamespaces(Message request) {
    return switch (request) {
      case RespondWorkflowTaskCompletedRequest completion ->
          completion.getCommandsList().stream().map(AccessRule::getTargetNamespace).toList();
      case ExecuteMultiOperationRequest multiOperation ->
          multiOperation.getOperationsList().stream()
              .map(
                  operation ->
                      operation.hasStartWorkflow()
                          ? operation.getStartWorkflow().getNamespace()
                          : operation.getUpdateWorkflow().getNamespace())
              .toList();
      // An ID can select another namespace than the name does.
      case DescribeNamespaceRequest byId when !byId.getId().isEmpty() ->
          List.of(Principal.ALL_NAMESPACES);
      case DeleteNamespaceRequest byId when !byId.getNamespaceId().isEmpty() ->
          List.of(Principal.ALL_NAMESPACES);
      // Every node then writes to that URL, with its own permissions.
      case UpdateNamespaceRequest update when update.getSettings().hasArchiveUrl() ->
          List.of(Principal.ALL_NAMESPACES);
      default -> List.of();
    };
  }

  private static String getTargetNamespace(Command command) {
    return switch (command.getAttributesCase()) {
      case START_CHILD_WORKFLOW_EXECUTION_COMMAND_ATTRIBUTES ->
          command.getStartChildWorkflowExecutionCommandAttributes().getNamespace();
      case SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_COMMAND_ATTRIBUTES ->
          command.getSignalExternalWorkflowExecutionCommandAttributes().getNamespace();
      case REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION_COMMAND_ATTRIBUTES ->
          command.getRequestCancelExternalWorkflowExecutionCommandAttributes().getNamespace();
      default -> "";
    };
  }
}
