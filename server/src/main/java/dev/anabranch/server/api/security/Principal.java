package dev.anabranch.server.api.security;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableMap;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import io.grpc.MethodDescriptor;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An authenticated caller and its roles by namespace name. */
public record Principal(String name, ImmutableMap<String, Role> roles) {
  /** Stands for every namespace, and for what belongs to none, such as nodes and metrics. */
  public static final String ALL_NAMESPACES = "*";

  /** The caller of a node that requires no credentials. */
  static final Principal ANONYMOUS =
      new Principal("anonymous", ImmutableMap.of(ALL_NAMESPACES, Role.ADMIN));

  /** Ignores permissions that do not have the form {@code NAMESPACE:ROLE}. */
  static Principal createPrincipal(String name, List<String> permissions) {
    Map<String, Role> roles = new HashMap<>();
    for (String permission : permissions) {
      int separatorIndex = permission.lastIndexOf(':');
      Role role = Role.parseRole(permission.substring(separatorIndex + 1));
      if (separatorIndex > 0 && role != null) {
        roles.merge(permission.substring(0, separatorIndex), role, Comparators::max);
      }
    }
    return new Principal(name, ImmutableMap.copyOf(roles));
  }

  public boolean hasRole(String namespace, Role role) {
    return includesRole(roles.get(namespace), role)
        || includesRole(roles.get(ALL_NAMESPACES), role);
  }

  /** Throws {@code PERMISSION_DENIED} unless the caller has {@code role} in {@code namespace}. */
  public void checkRole(String namespace, Role role) {
    if (!hasRole(namespace, role)) {
      throw new ApiException(
          Code.PERMISSION_DENIED,
          "'%s' lacks the permission '%s:%s'"
              .formatted(name, namespace, role.name().toLowerCase(Locale.ROOT)));
    }
  }

  /**
   * Throws {@code PERMISSION_DENIED} if no request of {@code method} can pass, so that none needs
   * to be parsed. {@code namespace} is the request's, or empty if that is not yet known.
   */
  public void checkMethod(MethodDescriptor<?, ?> method, String namespace) {
    Role role =
        AccessRule.selectRole(
            String.valueOf(method.getServiceName()), String.valueOf(method.getBareMethodName()));
    if (role != null && !namespace.isEmpty()) {
      checkRole(namespace, role);
    } else if (role != null
        && roles.values().stream().noneMatch(each -> includesRole(each, role))) {
      throw new ApiException(
          Code.PERMISSION_DENIED,
          "'%s' lacks the permission '%s' in every namespace"
              .formatted(name, role.name().toLowerCase(Locale.ROOT)));
    }
  }

  private static boolean includesRole(@Nullable Role grantedRole, Role role) {
    return grantedRole != null && grantedRole.compareTo(role) >= 0;
  }
}
