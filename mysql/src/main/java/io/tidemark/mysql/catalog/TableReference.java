package io.tidemark.mysql.catalog;

import io.tidemark.protocol.row.TableName;

/** The two tables of a foreign key with any actions. Immutable. */
public record TableReference(TableName childTable, TableName parentTable) {}
