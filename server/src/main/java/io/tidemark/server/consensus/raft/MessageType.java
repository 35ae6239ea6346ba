package io.tidemark.server.consensus.raft;

/** The type codes of the messages between peers. */
final class MessageType {
  static final byte APPEND_ENTRIES = 1;
  static final byte REQUEST_VOTE = 2;
  static final byte TIMEOUT_NOW = 3;
  static final byte INSTALL_SNAPSHOT = 4;
  static final byte READ_SNAPSHOT_FILE = 5;
  static final byte STATUS = 6;
  static final byte COMMIT_NOTICE = 7;
  static final byte COMMAND = 8;
  static final byte QUORUM_LOSS_NOTICE = 9;
  static final byte SERVICE_REQUEST = 10;

  private MessageType() {}
}
