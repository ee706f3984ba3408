package dev.anabranch.server.namespace;

import com.google.protobuf.Duration;
import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.ActivityTypeList;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import dev.anabranch.server.objectstore.ObjectStoreUrl;
import io.temporal.api.enums.v1.IndexedValueType;
import java.util.List;

/** The defaults and limits of a namespace's settings. */
final class SettingsEditor {
  static final NamespaceSettings DEFAULTS =
      NamespaceSettings.newBuilder()
          .setRetention(Durations.fromDays(3))
          .setAutomaticFailover(true)
          .setAutomaticFailoverDelay(Durations.fromSeconds(1))
          .build();

  private static final Duration MIN_RETENTION = Durations.fromSeconds(1);
  private static final Duration MAX_RETENTION = Durations.fromDays(36_500);
  private static final Duration MAX_FAILOVER_DELAY = Durations.fromDays(1);
  private static final int MAX_ACTIVITY_TYPE_COUNT = 100;
  private static final int MAX_SETTINGS_BYTES = 64 * 1024;

  private SettingsEditor() {}

  /** Returns the updated settings, or throws the error that names the invalid value. */
  static NamespaceSettings applyUpdate(NamespaceSettings settings, SettingsUpdate update) {
    NamespaceSettings.Builder updated = settings.toBuilder().putAllData(update.getDataMap());
    if (update.hasDescription()) {
      updated.setDescription(update.getDescription());
    }
    if (update.hasOwnerEmail()) {
      updated.setOwnerEmail(update.getOwnerEmail());
    }
    if (update.hasRetention()) {
      requireRange("retention", update.getRetention(), MIN_RETENTION, MAX_RETENTION);
      updated.setRetention(update.getRetention());
    }
    if (update.hasForwardWrites()) {
      updated.setForwardWrites(update.getForwardWrites());
    }
    if (update.hasKeepRunsClosed()) {
      updated.setKeepRunsClosed(update.getKeepRunsClosed());
    }
    if (update.hasArchiveUrl()) {
      String url = update.getArchiveUrl();
      updated.setArchiveUrl(url.isEmpty() ? "" : ObjectStoreUrl.parseUrl(url).toString());
      updated.setArchiveId(url.isEmpty() ? "" : update.getArchiveId());
    }
    applyFailoverUpdate(updated, update);
    if (update.hasSalvageByInputActivityTypes()) {
      updated
          .clearSalvageByInputActivityTypes()
          .addAllSalvageByInputActivityTypes(
              validateActivityTypes(update.getSalvageByInputActivityTypes()));
    }
    if (update.hasMultiSiteActivityTypes()) {
      updated
          .clearMultiSiteActivityTypes()
          .addAllMultiSiteActivityTypes(validateActivityTypes(update.getMultiSiteActivityTypes()));
    }
    if (update.getDurability() == Durability.UNRECOGNIZED) {
      throw Errors.createInvalidArgument("Unknown durability: %d.", update.getDurabilityValue());
    }
    if (update.hasDurability()) {
      updated.setDurability(update.getDurability());
    }
    update.getRemovedSearchAttributesList().forEach(updated::removeCustomSearchAttributes);
    update
        .getAddedSearchAttributesMap()
        .forEach((name, type) -> addSearchAttribute(updated, name, type));
    NamespaceSettings result = updated.build();
    // WorkerDeploymentEditor and TaskQueueEditor have their own limits for these fields.
    int byteCount =
        updated
            .clearWorkerDeployments()
            .clearTaskRouting()
            .clearActivityQueues()
            .clearWorkflowQueues()
            .build()
            .getSerializedSize();
    if (byteCount > MAX_SETTINGS_BYTES) {
      throw Errors.createInvalidArgument(
          "The namespace's settings have %d bytes; the limit is %d.",
          byteCount, MAX_SETTINGS_BYTES);
    }
    return result;
  }

  private static void applyFailoverUpdate(
      NamespaceSettings.Builder updated, SettingsUpdate update) {
    if (update.hasPreferredSites()) {
      updated
          .clearPreferredSites()
          .addAllPreferredSites(
              update.getPreferredSites().getNamesList().stream().distinct().toList());
    }
    if (update.hasAutomaticFailover()) {
      updated.setAutomaticFailover(update.getAutomaticFailover());
    }
    if (update.hasAutomaticFailoverDelay()) {
      Duration delay = update.getAutomaticFailoverDelay();
      requireRange("automatic failover delay", delay, Durations.ZERO, MAX_FAILOVER_DELAY);
      updated.setAutomaticFailoverDelay(delay);
    }
    if (update.hasUnknownWorkflowTimeout()) {
      Duration timeout = update.getUnknownWorkflowTimeout();
      requireRange("unknown workflow timeout", timeout, Durations.ZERO, MAX_RETENTION);
      updated.setUnknownWorkflowTimeout(timeout);
      if (timeout.equals(Durations.ZERO)) {
        updated.clearUnknownWorkflowTimeout();
      }
    }
    if (update.getMaxReplicationLag().equals(Durations.ZERO)) {
      if (update.hasMaxReplicationLag()) {
        updated.clearMaxReplicationLag();
      }
    } else {
      requireRange(
          "max replication lag",
          update.getMaxReplicationLag(),
          Durations.fromSeconds(1),
          Durations.fromDays(1));
      updated.setMaxReplicationLag(update.getMaxReplicationLag());
    }
  }

  private static List<String> validateActivityTypes(ActivityTypeList types) {
    if (types.getNamesCount() > MAX_ACTIVITY_TYPE_COUNT || types.getNamesList().contains("")) {
      throw Errors.createInvalidArgument(
          "A list of activity types must have at most %d names, and no empty name.",
          MAX_ACTIVITY_TYPE_COUNT);
    }
    return types.getNamesList().stream().distinct().toList();
  }

  private static void addSearchAttribute(
      NamespaceSettings.Builder settings, String name, IndexedValueType type) {
    if (name.isEmpty()
        || type == IndexedValueType.INDEXED_VALUE_TYPE_UNSPECIFIED
        || type == IndexedValueType.UNRECOGNIZED) {
      throw Errors.createInvalidArgument(
          "The search attribute '%s' needs a name and a type.", name);
    }
    SearchAttributeTypes.checkName(name);
    IndexedValueType existingType = settings.getCustomSearchAttributesOrDefault(name, type);
    if (existingType != type) {
      throw new ApiException(
          Code.ALREADY_EXISTS,
          "Search attribute %s already exists with the type %s.".formatted(name, existingType));
    }
    settings.putCustomSearchAttributes(name, type);
  }

  private static void requireRange(
      String settingName, Duration value, Duration minimum, Duration maximum) {
    if (!Durations.isValid(value)
        || Durations.compare(value, minimum) < 0
        || Durations.compare(value, maximum) > 0) {
      throw Errors.createInvalidArgument(
          "The %s must be between %d and %d seconds: %d.",
          settingName, minimum.getSeconds(), maximum.getSeconds(), value.getSeconds());
    }
  }
}
