package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.security.CertificateFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Computes the expiry of chains that OpenSSL has issued. */
class CertificateExpiryIT {
  private static final String AUTHORITY = "basicConstraints=critical,CA:TRUE";

  @Test
  void chainExpiresWithTheRootThatSignedIt(@TempDir Path directory, @TempDir Path otherDirectory)
      throws Exception {
    Path root = OpenSsl.createCertificate(directory, "root", null, 2, AUTHORITY);
    Path successor = OpenSsl.createCertificate(otherDirectory, "root", null, 365, AUTHORITY);
    Path intermediate = OpenSsl.createCertificate(directory, "intermediate", root, 365, AUTHORITY);
    Path leaf =
        OpenSsl.createCertificate(directory, "leaf", intermediate, 365, "subjectAltName=DNS:leaf");
    Path authorityFile =
        Files.writeString(
            directory.resolve("authorities.pem"),
            Files.readString(intermediate) + Files.readString(root) + Files.readString(successor));

    assertThat(new CertificateFiles(authorityFile, leaf).readExpiryTime())
        .isBetween(Instant.now().plus(Duration.ofDays(1)), Instant.now().plus(Duration.ofDays(2)));
  }
}
