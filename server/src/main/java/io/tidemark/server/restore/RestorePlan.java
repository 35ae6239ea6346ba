package io.tidemark.server.restore;

import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.archive.ArchiveHead;
import io.tidemark.server.archive.ArchiveIndex;
import io.tidemark.server.archive.ArchivedLog;
import io.tidemark.server.archive.DamagedArchiveException;
import io.tidemark.server.archive.LogArchive;
import io.tidemark.server.archive.Unit;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.HistoryIds;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.quarantine.QuarantineEnd;
import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/**
 * The verified part of an archived log between a backup and a target. Creating it reads that part
 * once, so a damaged archive is refused before any data is copied. Not thread-safe.
 */
public final class RestorePlan implements Closeable {
  private final LogArchive archive;
  private final ArchiveHead head;
  private final ArchiveIndex index;
  private final Lineage lineage;
  private final Token backupToken;
  private final ArchivedLog archivedLog;
  private final CommittedLog log;
  private final List<QuarantineEnd> quarantineEnds = new ArrayList<>();

  /** The generated statements whose final text a later entry has yet to give, oldest first. */
  private final List<LoggedTransaction> uncorrected = new ArrayList<>();

  private long lastCommitTimeMicros;
  private long targetPosition;

  private RestorePlan(ArchiveListing listing, Token backupToken) throws IOException {
    archive = listing.archive();
    head = listing.head();
    index = listing.index();
    lineage = listing.lineage();
    this.backupToken = backupToken;
    checkBackupHistory(backupToken.position());
    archivedLog = openLog();
    log = archivedLog.getLog();
    archivedLog.setCommandListener(
        (stateName, command) -> {
          if (stateName.equals(QuarantineEnd.STATE_NAME)) {
            quarantineEnds.add(Json.fromBytes(command, QuarantineEnd.class));
          }
        });
  }

  /**
   * Plans the restore of the backup that has at least the transactions through {@code backupToken}.
   *
   * @throws IOException if the archive is damaged, or does not lead from there to {@code target}
   */
  public static RestorePlan create(ArchiveListing listing, Token backupToken, RestoreTarget target)
      throws IOException {
    var plan = new RestorePlan(listing, backupToken);
    try {
      plan.resolveTarget(target);
      return plan;
    } catch (IOException | RuntimeException e) {
      plan.close();
      throw e;
    }
  }

  /** Returns the position of the last transaction to apply. */
  public long getTargetPosition() {
    return targetPosition;
  }

  /** Returns the target's token and commit time, for the operator. */
  public String describeTarget() {
    LoggedTransaction last =
        targetPosition < log.getFirstPosition() ? null : log.openCursor(targetPosition - 1).poll();
    return "position %d (token %s%s)"
        .formatted(
            targetPosition,
            createToken(targetPosition),
            last == null
                ? ""
                : ", committed at "
                    + Instant.EPOCH.plus(last.getCommitTimeMicros(), ChronoUnit.MICROS));
  }

  @Override
  public void close() throws IOException {
    archivedLog.close();
  }

  /** Returns the log, which can continue beyond the target. */
  CommittedLog getLog() {
    return log;
  }

  Token createToken(long position) {
    return Token.endOf(lineage.getHistoryId(position), archive.shard(), position);
  }

  /** Returns the records that have been read so far, in log order. */
  List<QuarantineEnd> getQuarantineEnds() {
    return List.copyOf(quarantineEnds);
  }

  /** Reads on until {@code condition} holds, or the intact part of the archive ends. */
  void readBeyondTarget(BooleanSupplier condition) throws IOException {
    try {
      readUntil(condition);
    } catch (DamagedArchiveException e) {
      LoggerFactory.getLogger(RestorePlan.class).warn("After the target, {}", e.getMessage());
    }
  }

  /** Returns the number of the log's transactions in {@code executed}. */
  long countTransactions(GtidSet executed) {
    return executed.countGtids()
        - Objects.requireNonNull(log.getGenesis()).baseGtidSet().countGtids();
  }

  /** Throws unless the log leads from data with the GTIDs {@code executed} to the target. */
  void checkBackupData(GtidSet executed) throws IOException {
    long count = countTransactions(executed);
    checkBackupHistory(count);
    if (count > targetPosition) {
      throw createEarlyTargetError(count);
    }
    long position = log.findLongestPrefix(executed);
    if (position == CommittedLog.NO_POSITION || !log.getEnd().gtidSet().containsAll(executed)) {
      throw createDiscontinuityError("it does not lead to the backup's GTID set " + executed);
    }
    // Parallel appliers can leave gaps in the set.
    LogCursor cursor = log.openCursor(position);
    for (long laterCount = count - position; laterCount > 0; ) {
      laterCount -= executed.contains(Objects.requireNonNull(cursor.poll()).getGtid()) ? 1 : 0;
    }
    checkBackupHistory(cursor.getPosition());
    if (cursor.getPosition() > targetPosition) {
      throw createEarlyTargetError(cursor.getPosition());
    }
  }

  private ArchivedLog openLog() throws IOException {
    try {
      Unit start = ArchivedLog.findStart(archive, index, backupToken.position());
      if (start == null && index.findSpanAfter(EntryId.NONE) == null) {
        throw createDiscontinuityError(
            "it lacks the log that follows the backup's position " + backupToken.position());
      }
      return ArchivedLog.open(archive, index, start);
    } catch (DamagedArchiveException e) {
      // An earlier backup can start at an earlier checkpoint.
      throw new UnusableBackupException(e.getMessage(), e);
    }
  }

  private void resolveTarget(RestoreTarget target) throws IOException {
    if (target instanceof RestoreTarget.Transaction transaction) {
      resolveToken(transaction.token());
    } else if (target instanceof RestoreTarget.Time time) {
      resolveTime(time.time());
    } else {
      readUntil(() -> false);
      checkAtEnd();
      targetPosition = log.getLastPosition();
    }
    readUntil(() -> log.getGenesis() != null && findUncorrected() > targetPosition);
    if (log.getGenesis() == null || log.getGenesis().historyId() != lineage.genesisId()) {
      throw new IOException(archive.describeLocation() + " has no genesis, or units of two logs");
    }
    if (findUncorrected() <= targetPosition) {
      throw createStopError(findUncorrected() - 1, "lacks the final text of the next statement");
    }
    // Before a gap, no node could tell the archive that a fork had discarded its entries.
    long sharedPosition = lineage.getEndPosition(log.getLineage().getHistoryId(targetPosition - 1));
    if (targetPosition > sharedPosition) {
      throw createStopError(
          sharedPosition, "continues with transactions that a recovery discarded");
    }
    if (targetPosition < backupToken.position()) {
      throw target instanceof RestoreTarget.End
          ? createDiscontinuityError(
              "it ends at position %d, before the backup's %d"
                  .formatted(targetPosition, backupToken.position()))
          : createEarlyTargetError(backupToken.position());
    }
  }

  private void resolveToken(Token token) throws IOException {
    if (token.shard() != archive.shard()) {
      throw new IOException(
          "the token is of shard %d, not of shard %d".formatted(token.shard(), archive.shard()));
    }
    long endPosition = lineage.getEndPosition(token.historyId());
    if (token.position() > endPosition) {
      throw new IOException(
          endPosition == CommittedLog.NO_POSITION
              ? "the token's history is not in " + archive.describeLocation()
              : "the token has position %d, but a recovery discarded the transactions after position %d"
                  .formatted(token.position(), endPosition));
    }
    targetPosition = token.position();
    if (!readUntil(() -> log.getLastPosition() >= targetPosition)) {
      checkAtEnd();
      throw createStopError(log.getLastPosition(), "ends before position " + targetPosition);
    }
  }

  /** Reads past commit times in the future, which a later transaction can correct. */
  private void resolveTime(Instant time) throws IOException {
    long timeMicros = TimeUnit.SECONDS.toMicros(time.getEpochSecond()) + time.getNano() / 1000;
    long nowMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    readUntil(() -> lastCommitTimeMicros > timeMicros && lastCommitTimeMicros <= nowMicros);
    targetPosition = log.findPositionBeforeTime(timeMicros + 1);
    // The data of an adopted or restored shard has no commit times.
    if (targetPosition == 0
        && time.toEpochMilli() < HistoryIds.getCreationTimeMs(lineage.genesisId())) {
      throw createEarlyTargetError(backupToken.position());
    }
    if (targetPosition == log.getLastPosition()) {
      checkAtEnd();
      if (time.toEpochMilli() > head.completeTimeMillis()) {
        throw createStopError(
            targetPosition, "may lack transactions that were committed before " + time);
      }
    }
  }

  /** Returns false if the archive has no next entry before {@code condition} holds. */
  private boolean readUntil(BooleanSupplier condition) throws IOException {
    while (!condition.getAsBoolean()) {
      if (!archivedLog.advance(this::recordTransaction)) {
        return false;
      }
    }
    return true;
  }

  private void recordTransaction(LoggedTransaction transaction) {
    lastCommitTimeMicros = transaction.getCommitTimeMicros();
    if (transaction.getInfo().attributes().awaitsCorrection()) {
      findUncorrected();
      uncorrected.add(transaction);
    }
  }

  /** Returns the first position that awaits its correction, or {@link Long#MAX_VALUE}. */
  private long findUncorrected() {
    uncorrected.removeIf(transaction -> !transaction.isCorrectionPending());
    return uncorrected.isEmpty() ? Long.MAX_VALUE : uncorrected.get(0).getPosition();
  }

  private void checkAtEnd() throws IOException {
    EntryId lastId = archivedLog.getLastId();
    if (lastId.equals(index.getLastId()) && lastId.isAtLeast(head.lastId())) {
      return;
    }
    for (Unit unit : index.listCheckpoints()) {
      if (unit.isGap() && unit.previousId().equals(lastId)) {
        throw createStopError(
            log.getLastPosition(),
            "has a gap through position %d, after which only a later backup can be restored"
                .formatted(unit.position()));
      }
    }
    throw createStopError(
        log.getLastPosition(), "is damaged: a unit is missing after entry " + lastId.index());
  }

  private void checkBackupHistory(long position) throws IOException {
    long endPosition = lineage.getEndPosition(backupToken.historyId());
    if (position > endPosition) {
      throw createDiscontinuityError(
          endPosition == CommittedLog.NO_POSITION
              ? "the backup is of another cluster or log, or of a later history"
              : "the backup has position %d, but a recovery discarded the transactions after position %d"
                  .formatted(position, endPosition));
    }
  }

  private IOException createDiscontinuityError(String reason) {
    return new IOException(archive.describeLocation() + " does not continue the backup: " + reason);
  }

  private static IOException createEarlyTargetError(long backupPosition) {
    return new UnusableBackupException(
        "the target precedes the backup, which has position %d; use an earlier backup"
            .formatted(backupPosition),
        null);
  }

  private IOException createStopError(long lastPosition, String reason) {
    String remedy =
        lastPosition < backupToken.position()
            ? "it does not continue the backup"
            : "it can be restored through position %d with --until %s"
                .formatted(lastPosition, createToken(lastPosition));
    return new IOException(archive.describeLocation() + " " + reason + "; " + remedy);
  }
}
