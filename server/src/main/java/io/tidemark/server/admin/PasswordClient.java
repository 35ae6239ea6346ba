package io.tidemark.server.admin;

import io.tidemark.server.config.Credentials;
import java.io.IOException;
import java.util.Map;

/**
 * Calls the password endpoints of single nodes with the admin key. Thread-safe.
 *
 * @param current the credentials with which the nodes are expected to have started
 */
public record PasswordClient(AdminClient client, Credentials current) {
  /** Throws unless {@code nodeId} uses the current passwords. */
  public void verifyPasswords(String nodeId) throws IOException {
    client.sendAdminRequest(
        nodeId, PasswordRoutes.VERIFY_PATH, Map.of("proof", PasswordRoutes.createProof(current)));
  }

  /** Makes the shard of {@code primaryId} accept the passwords of {@code next} too. Idempotent. */
  public void addPasswords(String primaryId, Credentials next) throws IOException {
    client.sendAdminRequest(
        primaryId,
        PasswordRoutes.ADD_PATH,
        Map.of(
            "proof",
            PasswordRoutes.createProof(current),
            "node_password",
            next.nodePassword(),
            "application_password",
            next.applicationPassword()));
  }

  /** Makes the shard of {@code primaryId} accept the newest passwords only. Idempotent. */
  public void discardOldPasswords(String primaryId) throws IOException {
    client.sendAdminRequest(
        primaryId,
        PasswordRoutes.DISCARD_PATH,
        Map.of("proof", PasswordRoutes.createProof(current)));
  }
}
