package io.tidemark.server.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.protocol.HostPort;
import java.util.List;

/** The TCP ports of one node. Immutable. */
public record Ports(
    @Setting(defaultValue = "3306", max = Ports.MAX_PORT, description = "The MySQL server")
        int mysql,
    @Setting(defaultValue = "7101", max = Ports.MAX_PORT, description = "HTTP and the console")
        int http,
    @Setting(defaultValue = "7102", max = Ports.MAX_PORT, description = "Java clients") int binary,
    @Setting(defaultValue = "7103", max = Ports.MAX_PORT, description = "The shard's nodes")
        int raft,
    @Setting(defaultValue = "7104", max = Ports.MAX_PORT, description = "The replica feed")
        int feed,
    @Setting(
            defaultValue = "0",
            min = "0",
            max = Ports.MAX_PORT,
            description = "Binlog readers; with 0, only those on this machine")
        @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        int binlog) {
  static final String MAX_PORT = "65535";
  public static final Ports DEFAULTS = SettingsBinder.createDefaults(Ports.class);

  public Ports {
    List.of(mysql, http, binary, raft, feed).forEach(HostPort::checkPort);
    if (binlog != 0) {
      HostPort.checkPort(binlog);
    }
  }

  /** Returns five consecutive ports. */
  public static Ports startingAt(int firstPort) {
    return new Ports(firstPort, firstPort + 1, firstPort + 2, firstPort + 3, firstPort + 4, 0);
  }

  public List<Integer> toList() {
    return binlog == 0
        ? List.of(mysql, http, binary, raft, feed)
        : List.of(mysql, http, binary, raft, feed, binlog);
  }

  public Ports addOffset(int offset) {
    return new Ports(
        mysql + offset,
        http + offset,
        binary + offset,
        raft + offset,
        feed + offset,
        binlog == 0 ? 0 : binlog + offset);
  }
}
