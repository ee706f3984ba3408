package dev.anabranch.testkit.check.workload;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The sites that a check calls.
 *
 * @param addressesBySite each address gets its own client and worker; sites are in a fixed order
 */
public record Deployment(String namespace, Map<String, List<String>> addressesBySite) {
  public List<String> getSites() {
    return List.copyOf(addressesBySite.keySet());
  }

  public List<String> getAddresses(String site) {
    return Objects.requireNonNull(addressesBySite.get(site), site);
  }
}
