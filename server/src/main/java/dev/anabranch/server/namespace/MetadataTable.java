package dev.anabranch.server.namespace;

import dev.anabranch.cluster.storage.KeyBuilder;

/** The namespace and lease tables of the metadata groups. Prefixes are part of the disk format. */
public enum MetadataTable {
  /** One row: the directory's revision and site records. */
  DIRECTORY_HEADER(0x40),
  /** (namespace ID): a namespace record. */
  NAMESPACE(0x41),
  /** One row, in a site's group only: the site's incarnation and renewal count. */
  SITE_IDENTITY(0x42),

  /** At most one row, in a site's group only: the site's last survivor declaration. */
  SURVIVOR_DECLARATION(0x43),
  /**
   * At most one row, in the global group only: the last restart ID after which it read the sites'
   * copies.
   */
  COMPARED_RESTART(0x44),
  /**
   * At most one row, in the global group only: the time of the backup that it was restored from,
   * until it has skipped revisions.
   */
  RESTORED(0x45),
  /**
   * At most one row, in a site's group only: the last restart ID after which it read the directory.
   */
  CONFIRMED_RESTART(0x46);

  private final int prefix;

  MetadataTable(int prefix) {
    this.prefix = prefix;
  }

  /** Returns a builder that holds this table's prefix. */
  public KeyBuilder startKey() {
    return new KeyBuilder().addByte(prefix);
  }
}
