package io.tidemark.mysql.adoption;

import java.util.Set;

/**
 * The changes that the operator allows an adoption to make. Immutable.
 *
 * @param revokesPrivileges whether other accounts may lose reserved privileges in the copy
 * @param acceptedNames the variables, plugins and {@code user@host} accounts that may behave
 *     differently on the nodes
 */
public record AdoptionOptions(boolean revokesPrivileges, Set<String> acceptedNames) {}
