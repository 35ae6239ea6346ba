package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.archive.store.DirectoryStore;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.quarantine.QuarantineEnd;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads an archive of format 2, which every later release must read. Never regenerate it. A real
 * cluster wrote it, and {@code events.ndjson} is that cluster's {@code tail --keys-only}. The parts
 * of its backup are omitted.
 */
class GoldenArchiveTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/archive-v2");

  @TempDir private Path spoolDirectory;
  private ShardArchive archive;
  private long genesisId;
  private LogArchive logArchive;
  private ArchiveIndex index;

  @BeforeEach
  void openArchive() throws IOException {
    archive = new ShardArchive(new DirectoryStore(DIRECTORY), 0, spoolDirectory);
    genesisId = archive.listGenesisIds().get(0);
    logArchive = archive.getLog(genesisId);
    index = logArchive.loadIndex();
  }

  @Test
  void hasTheTransactionOfEachEventAtItsToken() throws IOException {
    Map<Long, LoggedTransaction> transactions = new HashMap<>();
    List<QuarantineEnd> ends = new ArrayList<>();
    try (ArchivedLog log = ArchivedLog.open(logArchive, index, null)) {
      log.setCommandListener(
          (stateName, command) -> {
            if (stateName.equals(QuarantineEnd.STATE_NAME)) {
              ends.add(Json.fromBytes(command, QuarantineEnd.class));
            }
          });
      while (!log.getLastId().equals(index.getLastId())) {
        assertThat(log.advance(next -> transactions.put(next.getPosition(), next))).isTrue();
      }
    }

    List<String> events = Files.readAllLines(DIRECTORY.resolve("events.ndjson"));
    assertThat(events).hasSize(22);
    for (String line : events) {
      JsonNode event = Json.MAPPER.readTree(line);
      Token token = Token.parse(event.get("token").asText());
      LoggedTransaction transaction = transactions.get(token.position());
      assertThat(token.historyId()).isEqualTo(genesisId);
      assertThat(transaction.getGtid()).hasToString(event.at("/source/gtid").asText());
      assertThat(transaction.getCommitTimeMicros() / 1000)
          .isEqualTo(event.at("/source/ts_ms").asLong());
    }
    assertThat(ends)
        .anyMatch(
            end ->
                end.kind() == QuarantineEnd.Kind.LIFTED
                    && end.coversCause(new TableName("shop", "copies"), 7));
  }

  @Test
  void commitsAnXaTransactionFromItsCheckpoint() throws IOException {
    try (ArchivedLog log = ArchivedLog.open(logArchive, index, index.listCheckpoints().get(0))) {
      while (log.getLog().getLastPosition() < 20) {
        assertThat(log.advance(next -> {})).isTrue();
      }

      LoggedTransaction prepare = log.getLog().openCursor(19).poll().getPreparedTransaction();

      assertThat(prepare.getPosition()).isEqualTo(4);
      try (InputStream events = prepare.openStream()) {
        assertThat(events.readAllBytes())
            .asString(StandardCharsets.ISO_8859_1)
            .contains("XA START", "orders");
      }
    }
  }

  @Test
  void hasItsHeadAndManifest() throws IOException {
    BackupArchive backups = archive.getBackups(genesisId);

    logArchive.checkComplete(logArchive.readHead(), index);

    assertThat(logArchive.readHead().checkpointId().index()).isEqualTo(298);
    assertThat(backups.listBackups())
        .containsExactly(new ArchivedBackup(1_799_598_602_161L, 0, 0, genesisId));
    assertThat(backups.readManifest(backups.listBackups().get(0)).source().placement().voters())
        .hasSize(3);
  }
}
