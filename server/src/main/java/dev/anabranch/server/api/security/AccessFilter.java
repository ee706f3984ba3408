package dev.anabranch.server.api.security;

import com.google.protobuf.Message;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.CallFilter;
import io.grpc.MethodDescriptor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Authenticates and authorizes every API call, and audits the administrative ones. */
final class AccessFilter implements CallFilter {
  private final Authenticator authenticator;
  private final AuditLog auditLog;
  private final Map<String, AccessRule> rulesByMethod = new ConcurrentHashMap<>();

  AccessFilter(Authenticator authenticator, AuditLog auditLog) {
    this.authenticator = authenticator;
    this.auditLog = auditLog;
  }

  @Override
  public void checkCall(MethodDescriptor<?, ?> method, Message request, CallContext context) {
    String methodName = method.getFullMethodName();
    AccessRule rule = rulesByMethod.get(methodName);
    if (rule == null) {
      rule = AccessRule.createRule(method, request.getDescriptorForType());
      rulesByMethod.put(methodName, rule);
    }
    try {
      Principal principal = authenticator.authenticateCaller(context.getHeaders().authorization());
      rule.checkAccess(principal, request);
      if (rule.role() == null) {
        context.setNamespaceFilter(name -> principal.hasRole(name, Role.READER));
      }
      if (rule.role() == Role.ADMIN) {
        auditLog.recordAdmission(principal, methodName, request);
      }
    } catch (ApiException refusal) {
      auditLog.recordRefusal(methodName, refusal);
      throw refusal;
    }
  }

  @Override
  public void checkHeaders(MethodDescriptor<?, ?> method, CallContext context) {
    try {
      authenticator.authenticateCaller(context.getHeaders().authorization());
    } catch (ApiException refusal) {
      auditLog.recordRefusal(method.getFullMethodName(), refusal);
      throw refusal;
    }
  }
}
