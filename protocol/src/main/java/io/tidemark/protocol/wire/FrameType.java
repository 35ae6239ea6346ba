package io.tidemark.protocol.wire;

/** The type byte of a frame. Types below 0x40 travel from client to server. Stateless. */
public final class FrameType {
  public static final byte HELLO = 0x01;
  public static final byte PING = 0x02;
  public static final byte SUBSCRIBE = 0x03;
  public static final byte CREDIT = 0x04;
  public static final byte CANCEL = 0x05;
  public static final byte DEFINE_TABLE = 0x06;
  public static final byte READ = 0x07;
  public static final byte WAIT_FOR_TOKEN = 0x08;
  public static final byte WAIT_FOR_GTID = 0x09;
  public static final byte GROUP = 0x0a;
  public static final byte MULTI_READ = 0x0b;
  public static final byte FOLLOW_EFFECTS = 0x0d;
  public static final byte QUOTA_KEY = 0x0e;
  public static final byte READ_BATCH = 0x10;
  public static final byte HELD_MULTI_READ = 0x11;
  public static final byte PROBE = 0x18;

  public static final byte GET_TOPOLOGY = 0x1c;

  public static final byte DESCRIBE_KEY = 0x22;
  public static final byte CHECK_THROTTLE = 0x2c;
  public static final byte SUBSCRIBE_SELECTION = 0x30;
  public static final byte GET_CURRENT_TOKEN = 0x31;

  /** The only type that travels in both directions. */
  public static final byte CAPABILITIES = 0x40;

  public static final byte WELCOME = 0x41;
  public static final byte PONG = 0x42;
  public static final byte ERROR = 0x43;
  public static final byte SCHEMA = 0x44;
  public static final byte EVENTS = 0x45;
  public static final byte READ_RESULT = 0x46;
  public static final byte WAIT_RESULT = 0x47;
  public static final byte GROUP_RESULT = 0x48;
  public static final byte MULTI_READ_RESULT = 0x49;
  public static final byte EFFECTS = 0x4b;
  public static final byte RESULT_BATCH = 0x50;
  public static final byte COMPRESSED_EVENTS = 0x51;
  public static final byte PROBE_RESULT = 0x58;
  public static final byte TOPOLOGY_NOTICE = 0x5c;
  public static final byte TOPOLOGY = 0x5d;

  public static final byte KEY_TABLES = 0x62;
  public static final byte THROTTLE_RESULT = 0x6c;

  private FrameType() {}
}
