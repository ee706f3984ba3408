package dev.anabranch.systemtest.membership;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.connect.ListeningConnector;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.Event;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.ClassPrepareRequest;
import com.sun.jdi.request.EventRequest;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Suspends one thread of another JVM at the start of a method, until {@link #close}. */
final class MethodBreakpoint implements AutoCloseable {
  private final ListeningConnector connector =
      Bootstrap.virtualMachineManager().listeningConnectors().stream()
          .filter(candidate -> candidate.transport().name().equals("dt_socket"))
          .findFirst()
          .orElseThrow();
  private final Map<String, Connector.Argument> arguments = connector.defaultArguments();
  private final String address;
  private @Nullable VirtualMachine target;

  MethodBreakpoint() throws IOException, IllegalConnectorArgumentsException {
    arguments.get("localAddress").setValue("127.0.0.1");
    address = connector.startListening(arguments);
  }

  /** Returns the option with which the other JVM must start. */
  String getJvmOption() {
    return "-agentlib:jdwp=transport=dt_socket,suspend=y,address=" + address;
  }

  void waitUntilReached(Class<?> owner, String methodName)
      throws IOException, IllegalConnectorArgumentsException, InterruptedException {
    VirtualMachine machine = connector.accept(arguments);
    target = machine;
    ClassPrepareRequest preparation = machine.eventRequestManager().createClassPrepareRequest();
    preparation.addClassFilter(owner.getName());
    preparation.enable();
    while (true) {
      EventSet events = machine.eventQueue().remove();
      for (Event event : events) {
        if (event instanceof BreakpointEvent) {
          return;
        }
        if (event instanceof ClassPrepareEvent prepared) {
          BreakpointRequest breakpoint =
              machine
                  .eventRequestManager()
                  .createBreakpointRequest(
                      prepared.referenceType().methodsByName(methodName).getFirst().location());
          breakpoint.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
          breakpoint.enable();
        }
      }
      events.resume();
    }
  }

  /** Removes the breakpoint, and resumes the thread. */
  @Override
  public void close() throws IOException, IllegalConnectorArgumentsException {
    if (target != null) {
      target.dispose();
    }
    connector.stopListening(arguments);
  }
}
