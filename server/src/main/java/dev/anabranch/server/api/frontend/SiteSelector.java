package dev.anabranch.server.api.frontend;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.RetryAtClient;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.leader.workflow.CallKind;
import dev.anabranch.server.namespace.Authority;
import dev.anabranch.server.namespace.NamespaceAuthority;
import dev.anabranch.server.namespace.NamespaceDirectory;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;

/**
 * Chooses the site that serves a call. The choice only routes: the partition that receives a write
 * checks its own lease and fence (R1).
 */
final class SiteSelector {
  private final String localSite;
  private final NamespaceDirectory directory;
  private final NamespaceAuthority authority;

  SiteSelector(String localSite, NamespaceDirectory directory, NamespaceAuthority authority) {
    this.localSite = localSite;
    this.directory = directory;
    this.authority = authority;
  }

  boolean isLocal(String site) {
    return site.equals(localSite);
  }

  boolean holdsLease(String namespaceId) {
    return authority.getAuthority(namespaceId) instanceof Authority.Active;
  }

  /** Returns {@code error}, unless it names an active site that can since have been replaced. */
  ApiException replaceUnconfirmedRedirect(String namespaceId, ApiException error) {
    NamespaceRecord namespace = directory.findById(namespaceId);
    if (!error.hasDetail(NamespaceNotActiveFailure.class)
        || authority.hasLease()
        || namespace == null
        || !namespace.getSitesList().contains(localSite)) {
      return error;
    }
    return new ApiException(
        Code.UNAVAILABLE,
        "Site %s is not active for namespace %s. It has no lease, so it cannot tell which site is."
            .formatted(localSite, namespace.getName()));
  }

  /** Returns whether this site is not active and reaches no majority of the sites. */
  boolean isInMinority(String namespaceId) {
    return !authority.hasLease() && !holdsLease(namespaceId);
  }

  boolean isActiveSite(String namespaceId, String site) {
    NamespaceRecord namespace = directory.findById(namespaceId);
    return namespace != null && namespace.getActiveSite().equals(site);
  }

  /** Returns the site to call. The local site refuses a write unless it is active. */
  String selectSite(String namespaceId, CallKind kind, CallHeaders headers) {
    NamespaceRecord namespace = getNamespace(namespaceId);
    NamespaceDirectory.checkStoredAt(namespace, localSite);
    if (canRelay(namespace, kind, headers)
        && authority.getAuthority(namespaceId) instanceof Authority.Standby standby) {
      return standby.activeSite();
    }
    return localSite;
  }

  /** Returns whether the caller's writes are served by the active site, whichever that is. */
  boolean forwardsWrites(String namespaceId, CallHeaders headers) {
    return canRelay(getNamespace(namespaceId), CallKind.CLIENT_WRITE, headers);
  }

  /** Returns whether a call that failed with {@code error} can soon succeed. */
  boolean canRetry(String namespaceId, CallKind kind, CallHeaders headers, ApiException error) {
    NamespaceRecord namespace = directory.findById(namespaceId);
    if (namespace == null || error.hasDetail(RetryAtClient.class)) {
      return false;
    }
    Authority currentAuthority = authority.getAuthority(namespaceId);
    if (error.hasDetail(NamespaceNotActiveFailure.class)) {
      return canRelay(namespace, kind, headers)
          || currentAuthority instanceof Authority.Active
          || isLocal(namespace.getActiveSite())
          || isLocal(namespace.getPendingFailover().getTargetSite());
    }
    // The partition has already waited for an unconfirmed lease.
    boolean isLeaseLost =
        currentAuthority instanceof Authority.Unconfirmed && !namespace.hasPendingFailover();
    return error.getCode() == Code.UNAVAILABLE && (kind.isRead() || !isLeaseLost);
  }

  NamespaceRecord getNamespace(String namespaceId) {
    NamespaceRecord namespace = directory.findById(namespaceId);
    if (namespace == null || namespace.getDeleted()) {
      throw NamespaceDirectory.createNotFoundError(
          namespace == null ? namespaceId : namespace.getName());
    }
    return namespace;
  }

  private static boolean canRelay(NamespaceRecord namespace, CallKind kind, CallHeaders headers) {
    return headers.allowsRedirection()
        && switch (kind) {
          case READ -> false;
          case FORWARDED_READ, CLIENT_WRITE -> namespace.getSettings().getForwardWrites();
          case RELAYED -> true;
        };
  }
}
