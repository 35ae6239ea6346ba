package io.tidemark.mysql.control;

import java.util.Arrays;
import java.util.Locale;

/** The privileges of a {@link ServiceAccount}. The log stores the names, so they never change. */
public enum AccountRole {
  /** Lacks EXECUTE, because a routine can write with the privileges of its definer. */
  READER("SHOW VIEW", "REPLICATION CLIENT"),
  /** Lacks LOCK TABLES, under which a failed statement makes MySQL commit unlogged rows. */
  WRITER(
      "SHOW VIEW, INSERT, UPDATE, DELETE, EXECUTE, CREATE TEMPORARY TABLES",
      "REPLICATION CLIENT, XA_RECOVER_ADMIN"),
  /** A reader that also sees all sessions, and can call the {@link AdminProcedures}. */
  ADMIN("SHOW VIEW", "REPLICATION CLIENT, PROCESS"),

  /**
   * Can log in only through a binlog address. It lacks REPLICATION SLAVE, whose holder can
   * acknowledge commits, and REPLICATION CLIENT, which would show the local server's binlog.
   */
  REPLICATION("SHOW VIEW", "SHOW DATABASES");

  private final String schemaPrivileges;
  private final String globalPrivileges;

  AccountRole(String schemaPrivileges, String globalPrivileges) {
    this.schemaPrivileges = schemaPrivileges;
    this.globalPrivileges = globalPrivileges;
  }

  /** Returns the role named {@code name}, or throws {@link IllegalArgumentException}. */
  public static AccountRole parse(String name) {
    for (AccountRole role : values()) {
      if (role.toString().equals(name)) {
        return role;
      }
    }
    throw new IllegalArgumentException("role must be one of " + Arrays.toString(values()));
  }

  /** Returns whether the log can store this role only in format 3. */
  public boolean needsLogFormat3() {
    return this == ADMIN || this == REPLICATION;
  }

  /** Returns the host part of the login. */
  String getLoginHost() {
    return this == REPLICATION ? MysqlAccounts.BINLOG_HOST : "%";
  }

  /** Returns the privileges on user schemas other than SELECT, which every role has. */
  String getSchemaPrivileges() {
    return schemaPrivileges;
  }

  String getGlobalPrivileges() {
    return globalPrivileges;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
