package dev.anabranch.server.api.grpc;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.Message;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.InternalServer;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.protobuf.services.ProtoReflectionService;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The methods of a listener. It is a {@link Server} only because grpc-java's reflection service
 * reads the list of services from one.
 */
final class ServiceCatalog extends Server {
  private final List<ServerServiceDefinition> definitions = new ArrayList<>();
  private final ImmutableMap.Builder<String, Function<GrpcConnection, GrpcStream>> factories =
      ImmutableMap.builder();

  private ServiceCatalog() {}

  /** Returns the constructor of each method's calls, by the method's path. */
  static ImmutableMap<String, Function<GrpcConnection, GrpcStream>> createCallFactories(
      ApiDispatcher dispatcher, List<ServiceDescriptor> services, BindableService health) {
    ServiceCatalog catalog = new ServiceCatalog();
    services.forEach(service -> catalog.addUnaryService(service, dispatcher));
    catalog.addLibraryService(health);
    catalog.addLibraryService(ProtoReflectionServiceV1.newInstance());
    catalog.addLibraryService(ProtoReflectionService.newInstance());
    return catalog.factories.buildOrThrow();
  }

  @SuppressWarnings("unchecked") // Generated services have only protobuf messages.
  private void addUnaryService(ServiceDescriptor service, ApiDispatcher dispatcher) {
    ServerServiceDefinition.Builder definition = ServerServiceDefinition.builder(service);
    for (MethodDescriptor<?, ?> untypedMethod : service.getMethods()) {
      var method = (MethodDescriptor<Message, Message>) untypedMethod;
      var parser = WorkflowMethod.getParser(method.getRequestMarshaller());
      Message storedResponse =
          method.getFullMethodName().matches("temporal\\..*/(Get|Describe|List).*")
              ? method.parseResponse(InputStream.nullInputStream())
              : null;
      var target = new UnaryCall.Target(dispatcher, method, parser, storedResponse);
      factories.put("/" + method.getFullMethodName(), each -> new UnaryCall(each, target));
      definition.addMethod(
          method,
          (_, _) -> {
            throw createLifecycleError();
          });
    }
    definitions.add(definition.build());
  }

  @SuppressWarnings("unchecked") // Generated services have only protobuf messages.
  private void addLibraryService(BindableService service) {
    Context context = Context.ROOT.withValue(InternalServer.SERVER_CONTEXT_KEY, this);
    definitions.add(service.bindService());
    for (ServerMethodDefinition<?, ?> untypedMethod : definitions.getLast().getMethods()) {
      var method = (ServerMethodDefinition<Message, Message>) untypedMethod;
      factories.put(
          "/" + method.getMethodDescriptor().getFullMethodName(),
          each -> new LibraryCall(each, method, context));
    }
  }

  @Override
  public List<ServerServiceDefinition> getImmutableServices() {
    return List.copyOf(definitions);
  }

  @Override
  public Server start() {
    throw createLifecycleError();
  }

  @Override
  public Server shutdown() {
    throw createLifecycleError();
  }

  @Override
  public Server shutdownNow() {
    throw createLifecycleError();
  }

  @Override
  public boolean isShutdown() {
    return false;
  }

  @Override
  public boolean isTerminated() {
    return false;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    throw createLifecycleError();
  }

  @Override
  public void awaitTermination() {
    throw createLifecycleError();
  }

  private static UnsupportedOperationException createLifecycleError() {
    return new UnsupportedOperationException("A ServiceCatalog only lists services");
  }
}
