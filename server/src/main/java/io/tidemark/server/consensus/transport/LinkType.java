package io.tidemark.server.consensus.transport;

/** The connections that a node opens to each peer. */
public enum LinkType {
  /** Heartbeats, votes, notices and all other messages without log entries. */
  CONTROL,

  /** Appends of log entries. The peer does not read this connection during an fsync. */
  ENTRIES,

  /** Requests to services, which can be large. Opened only to a peer that supports them. */
  SERVICES
}
